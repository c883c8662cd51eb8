# A service at a floating address has no process between its requests

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** shop was listed only at a floating address, and listened on every address. It got an order every 25 s, and called its database 12 s later. Those calls were listed as "python3 on app", with shop as a suspect.

**Cause.** A listener on every address stands only for the addresses that the catalog gives its host. Any other is tied to the process by each span's requests.

**Rejected,** by reading. The listener could get each listed shared address that the host has. But the host may redirect that address to another port, or the service may have bound it and not yet sent anything.
An unrelated server on that port would then be the service, with no request at all, and its calls could be proved as the service's. Remembering who last answered is what [kept a stand-in](stand-in-stays-the-service.md).
A call that is listed without proof is better than a false edge. Naming the service's program in the catalog avoids it.

**Test.** `KnownIssueOfRedirects.AFloatingAddressBelongsToItsProcessBetweenRequests`.

**Fix.** The listener has the address once it has answered there, or is the workload that did, for as long as the host has the address. See [Which workload has a socket](../which-workload-has-a-socket.md). The test is now `RedirectTest.AFloatingAddressBelongsToItsProcessBetweenRequests`.
