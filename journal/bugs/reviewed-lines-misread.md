# Lines of the reviewed list opened too little or too much

State: fixed

**Found by** an independent tester of perimeters (a model), and by an independent tester of the clients (a model).

**How it showed.** `service web -> 10.9.0.3 port 2049` stopped working once that port was catalogued. `host lab1 -> pg` admitted lab2 as well, which the same file called `BLOCKED`.
`host db -> backup` opened nothing in a Kubernetes egress policy.

**Cause.** A line's socket was never looked up in the catalog. A host's line vouched for the seen call of a service, which was then admitted on all its hosts. And a host's line
reached the members' own lists only through recorded traffic.

**Fix.** A line for a service's socket is one for that service. A strict perimeter opens only the part of a call that the line names. A line for a host, or for its address, covers the calls of the members on it.

**A byte order mark**, found by the tester of the clients, made the first line an error. The list is now decoded as a catalog is, UTF-16 too (`test_a_reviewed_list_may_have_a_byte_order_mark`).

**Tests.** `PerimeterTest.ALineForAServicesSocketIsOneForThatService`, `PerimeterTest.AHostsLineAdmitsOnlyThatHostAndCoversItsMembersCalls`.

**Cost.** A line for one socket opens the service's other sockets too. A policy can't choose pods by host, so it calls the other hosts' pods `NOT GUARDED`.
