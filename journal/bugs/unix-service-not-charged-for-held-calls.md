# A service behind a Unix socket had 8% of its requests held

State: fixed

**Found by** a tester (a model), with default settings and no fault.

**How it showed.** A front end passed each request over a Unix socket to a service that called six servers with `agent: false`. In a clock minute 7.7% of its requests met a held call, and some met two. Our own run had 6.7%.

**Cause.** A process belonged to an instance only once it had answered over TCP or UDP. Any other was taken for a worker that serves nobody, and had no limit but the callee's. So had a helper's grandchild, a server on an unlisted port, and a service whose clients all count as its own.

**Fix.** Only [a search of its sockets](../known-requests.md), and of its ancestors', shows that a process serves nobody. An open request that no account has stops the holds.

Our first fix stopped at that, and the tester's scene then had no hold at all, so php-fpm would never have proved a call to a managed database. A service that has only a Unix socket now pays from the connections that the searches find (`bpf/unix_requests.h`).
It must earn each hold anew, within the clock minute and at half of the budget's share. So nothing needs to be handed over at a restart, and it works on Linux 6.1, which has no tracepoint for Unix sockets.

**Cost.** Such a service gets at most 1% of its requests held, and next to none if its clients keep their connections or a process has several at once.

**Tests.** The suite `UnixRequests`, and `OpenRequests.SoDoesOneAtAPortThatNoPlanLists`.
