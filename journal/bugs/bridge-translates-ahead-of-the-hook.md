# One masqueraded call over a bridge spoiled all of its host's spans
State: fixed

**Found by** an independent tester of the agent (a model).

**How it showed.** With `br_netfilter`, a program on the host called a container through a masqueraded cluster IP. 8 of 8 spans were incomplete, and `status` blamed IPsec.

**Cause.** `br_netfilter` translates before the bridge device's ingress hook. The two directions had different addresses there, and each acknowledged bytes that its flow had never seen.

**Fix.** A packet that reaches any ingress hook already translated is given the addresses that it came in with, from the tracker's entry. That is the view of a host without `br_netfilter`. Loopback had the same remedy for replies.

**Test.** `ContainerTest.ACallThatTheBridgeTranslatesBackIsOneFlow`.

**Cost.** One read of the packet's tracking word at each ingress.
