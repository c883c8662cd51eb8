# A held call delays any of its caller's open requests

State: fixed

**Found by** an independent tester (a model), with a server that has no agent.

**How it showed.** A report that made 4,000 calls over several seconds was held five times by its own host's agent, for 12.8 ms in all. A caller that batched four requests into each call had 3% of its requests delayed.

**Cause.** Both come from one assumption: that a call serves one request, which ends within a second. The caller paid for one request, and rested for a second.

**Fix.** The kernel counts each instance's open requests, on hosts that hold calls. A hold on a call is charged as all of them, and no other call is held until those have been answered. A request that was held as it came blocks such holds in the same way.

| Option | Verdict |
| --- | --- |
| Tell operators to raise `longest_request` | No fix, and nothing for batches |
| Charge afterwards for the answers that follow the release | The 2% would be passed before the charge |
| Count open requests on every host | It would take a shared lock twice for each request, where most estates have no such server |
| **Count them once a plan has had a call to hold** | Chosen |

**Cost.** A service with many open requests gets few holds on its calls: about one for each fifty times its mean latency. With long polls it may get none.

**Limits.** Any reply ends a request, so requests aren't counted where they overlap on a connection, over UDP, or after the first part of an answer. One that gets no answer is forgotten after five to ten minutes, and one that came before the host's first such plan is not counted. The rest of a second still covers all of those. [They have since been closed](../known-requests.md).

**Tests.** `HeldCalls.ARequestThatOutlastsTheRestMeetsOneHoldToo` and `HeldCalls.ACallThatServesABatchIsPaidForByAllOfIt`. In the tester's scene, 100 s with 11 held calls had no request held twice. Its batching caller got no hold in that time.
