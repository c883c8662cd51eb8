# A pause without a revision, held back in a proxy, undoes a later resume

State: an assumption, since nothing that survives could know

**Found by** a reading of the API's documents.

**Cause.** The API dates a pause by its connection: it can't have been sent before the handshake or the previous answer. A proxy that ends TLS may keep a request for any time, and then open a new connection.

**Why it stays.** Such a request is byte for byte a fresh one, on a fresh connection, so no server can tell them apart. The only cure is to refuse every pause that names no revision. That would break
0.3.0's scripts for the emergency stop, to prevent an error on the safe side. A pause that does name a revision, in its address or its body, is refused only if someone has resumed since, so naming one costs nothing.

The other ways fail too. Answering every such pause with a redirect that names the revision reaches only a client that still waits, but breaks `curl` without `-L`, and one that has waited for a minute follows it just the same.
A time in the request, or a nonce, needs a client that sends one, and that client can name the revision.

Doing that only when a request has a proxy's `Via` or `X-Forwarded-For` misses the proxies that add neither, and turns the emergency stop of plain `curl` into a silent failure behind the others.

[The ages of commands](slow-resume-follows-a-pause.md), which stop a slow `resume`, don't help either. The client compares them with the moment when it began, and a plain request doesn't carry that.
Refusing every such pause for a while after a resume would hold up the very pause that ends a mistaken resume.

**Proof.** Take two runs. In one, a pause is sent, waits in the proxy, and is passed on after a resume. In the other it is sent after the resume, and passed on at once. The server gets the same bytes at the same moments in both,
so it does the same in both. The second must pause, as 0.3.0's documents promise. So the first does too. Its sender was never told an outcome, and the status shows the pause.

**Tests.** `KnownIssue.APauseThatWaitedInAProxyUndoesNoLaterResume` is the first run, and `ServerTest.APauseAfterAResumeNeedsNoRevision` begins with the second. They make the same calls.

docs/promises.md now states what is left as an assumption.
