# The answer to a DNS query from before the agent passed for a call

State: fixed

**Found by** `kubernetes_system`, on loaded machines. With two labs on five cores, 4 of 13 installs had it.

**How it showed.** No `--egress` policy was written, since a datagram from CoreDNS's node to a port at another node's gateway was in doubt.

**Cause.** A program on the node's network asked just before the hooks were attached, and the node masqueraded its query. The answer then had no flow, and was delivered to another socket than it was sent to. That is just how a redirected request looks.

**Fix.** While a query can be older than the agent, for two minutes, such a datagram is an answer if it goes to no listed socket, and from port 53, or from a low port to an ephemeral one.
All such times now count from when the last hook was attached. They counted from before the first.

**Cost.** In those minutes, a true call between such ports is missed if the host redirects it, nothing answers it, and the catalog lacks its server.

**Wrong guesses.** Our first rule went only by the port of delivery, and 1 of 10 installs still failed. GRO also looks up the next datagram's socket, before translation, which probably explains that.
Without the records, we blamed CoreDNS's own node, and gave what leaves port 53 two seconds after each new hook. The record came from the other node. That rule is gone.

**Tests.** `DatagramTest.TheAnswerToAMasqueradedQueryFromBeforeTheAgentIsNoCall`, and `ACallThatIsRedirectedToAHighPortIsReportedOnceNoQueryCanBeOlderThanTheAgent` for the healthy case.
