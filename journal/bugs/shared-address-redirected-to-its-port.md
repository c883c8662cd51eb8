# A service behind a redirect to the same port had no process

State: fixed

**Found by** an independent tester of perimeters (a model).

**How it showed.** The catalog had shop at `shared 10.96.0.10:80`. Its host didn't have that address, but redirected it to its own port 80, where shop listened on every address. shop's requests had no owner, and its calls no service.
On real processes, a call that followed 5 ms of work was still unresolved after 90 s. With a redirect to port 8080 it was proved.

**Cause.** A listener on every address stands only for the host's own. Any other name was noticed by its port, since the agent takes a socket's address from the packet.

**A fix that was undone** (22920f04). The address became a name of that listener, if the process answered under it, the host didn't have it, and the plan listed it as shared. The call was then proved in 90 s.
An independent tester of that fix (a model) redirected the address to a maintenance page for 5 s, and then moved it to another host. The page's server stayed the service, and its own calls were proved as shop's.
Nothing on a host says that such an address has left. The tester also lost the name in three ways: a published port of the same service, a second shared address that the catalog dropped, and a stand-in container.
A false edge is worse than an unresolved call, so we undid it.

**Rejected,** by reading. A first draft made a name of every address that the host lacked.

- A transparent proxy on the same port would have become each of its host's services that it answered for, and kept every address that a client chose.
- Such a name was never lost to another process on that port, or to a container. A stand-in that answered once would have stayed the service.
- It missed a server whose workers close the listener, as PostgreSQL's do.

Taking every listed shared address for a listener's, with no answer, is wrong where the host leads it elsewhere. Naming only the owner of each span's requests would leave the calls of quiet spans with no service.

**Another way.** The host's own calls to that address are seen on loopback, after NAT, as calls to 127.0.0.1, whichever port they are led to. If no other host calls, the process never answers under the address, so neither it nor those calls have the service.
They are listed as unexplained (`KnownIssueOfRedirects.ASharedAddressThatOnlyItsOwnHostCallsBelongsToItsProcess`). A fix needs translations on loopback, which we have not tried. Listing the bare port too avoids it.

**Tests.** `KnownIssueOfRedirects.*` show the bug. `RedirectTest.*` hold what a fix must not break.

**Fix.** The name lasts 15 s after each answer, so a stand-in loses it, and translations are followed on loopback. See [Which workload has a socket](../which-workload-has-a-socket.md). The known issues' tests are now among `RedirectTest.*`. A service whose requests are over 15 s apart still has no process between them, unless the catalog names its program.
