# A service behind a redirect to the same port had no process

State: partly fixed

**Found by** an independent tester of perimeters (a model).

**How it showed.** The catalog had shop at `shared 10.96.0.10:80`. Its host didn't have that address, but redirected it to its own port 80, where shop listened on every address. shop's requests had no owner, and its calls no service.
On real processes, a call that followed 5 ms of work was still unresolved after 90 s. With a redirect to port 8080 it was proved.

**Cause.** A listener on every address stands only for the host's own. Any other name was noticed by its port, since the agent takes a socket's address from the packet.

**Fix.** The address becomes a name of that listener, as a redirected port does, if the process answered under it, the host didn't have it then, and the plan lists it as shared. It is judged again when the plan changes, since an open connection is reported only once.
The name is withdrawn if it leads to a container or another port, or if that port also answers for an address that is neither the host's nor listed. The same call is now proved in 90 s.

**Rejected,** by reading. A first draft made a name of every address that the host lacked.

- A transparent proxy on the same port would have become each of its host's services that it answered for, and kept every address that a client chose.
- Such a name was never lost to another process on that port, or to a container. A stand-in that answered once would have stayed the service.
- It missed a server whose workers close the listener, as PostgreSQL's do.

Taking every listed shared address for a listener's, with no answer, is wrong where the host leads it elsewhere. Naming only the owner of each span's requests would leave the calls of quiet spans with no service.

**Still open.** The host's own calls to that address are seen on loopback, after NAT, as calls to 127.0.0.1, whichever port they are led to. If no other host calls, the process never answers under the address, so neither it nor those calls have the service.
They are listed as unexplained (`KnownIssueOfRedirects.ASharedAddressThatOnlyItsOwnHostCallsBelongsToItsProcess`). A fix needs translations on loopback, which we have not tried. Listing the bare port too avoids it.

**Tests.** `RedirectTest.*`, `ProcessTreeTest.ANameWithTheSamePortGoesToTheServerOfAWorkerUntilItIsTakenBack` and `AndIsLostToAnotherPortForGood`.

**Cost.** One look-up for each report of a server, and a route look-up if the address isn't the host's. A service that also answers at an unlisted redirected address stays unknown, as does one that never answers. A proxy that answers only for listed shared addresses counts as their services.
