# One reply that was older than the agent stopped a service's holds for ten minutes

State: fixed

**Found by** the tutorial's test, which timed out in about half of its runs on a loaded machine.

**How it showed.** `orders` and `stock` got no holds, so nothing was proved.

**Cause.** A call that is under way when the agent attaches shows only its reply, and so has no owner. A call with no owner may be the service's own, so all clients on that host were spared for ten minutes. The agent's first span is incomplete and is not analysed, so it took a reply that came in the second one.

**Fix.** A channel with no owner and no request is no call of the service's, whether it leads to the service or to a server that the catalog lacks.

**What failed.** Three runs beside six busy loops on two cores passed in 65 to 88 s, one of them with the ownerless call, so we doubted the guess. Stopping `stock` until 6 s after the agent's start then showed it: 11 single holds and no edge in 110 s. Our first fix covered only calls to the service, and the test timed out again. A stuck run's records showed the commoner case: one of etcd's old connections had only received in that span, and an unlisted server on the host may be every service's sidecar. We also tried four clients in place of one, to earn more holds. Beside 14 busy loops on one core that proved nothing in 170 s, where one client had proved both calls.

**Cost.** None.

**Test.** `FindingOwnCalls.TheReplyToACallThatIsOlderThanTheAgentIsNone` and the next. The first and the stalled tutorial were seen to fail without the fix.
