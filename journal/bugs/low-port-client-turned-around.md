# A UDP client on a low port was listed as its server's server

State: fixed

**Found by** an independent tester of a fix (a model). It was never released. The case was rebuilt from the finder's summary.

**How it showed.** With exporters, a client that asked three instances from port 4000 was listed as called by them. So was a relay that sent from its listed port 514. Neither was among the service's clients, so rules from a review list cut them, and the dry run found nothing.

**Cause.** The fix for [a query from a service's port number](query-from-a-services-port-number.md) let port ranges and a count of partners overrule the catalog. A socket with several partners may be a client's too.

**Fix.** That change is undone, and the older bug is open again. It admits one host too many, which the answer shows. This one cut true clients with no sign.
Two leads went with it: such flows filled the orienter's queue, and one host's `/udp` port counted for all hosts.

**Tests.** `ChancePort.AClientThatAsksSeveralServersFromALowPortStaysAClient` and `ARelayThatSendsFromItsListedLowPortStaysAClient`.

**Cost.** The older bug, whose two tests are now expected to fail.
