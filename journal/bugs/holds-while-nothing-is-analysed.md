# Holds went on while nothing could be analysed

State: fixed

**Found by** independent testers of clients' histories and of the inputs (models).

| fault | what happened |
| --- | --- |
| The path to the detector drops packets of over 1,400 bytes | 76 holds and 0 records analysed in 45 s, with "Nothing is paused or refused" |
| The collector that takes a host's flow exports is killed | Holds for 94 to 98 s |
| The leader changes while all detectors are dead | 5 to 11 holds at each change |
| All detectors die | The last hold came after 5.2 s, against the promised 5 |

**Cause.** Holds were allowed until some node was known to be dead. A small probe got through where records didn't, any two collectors would do, and a new leader assumed detectors for 3 s.

**Fix.** A host holds only on evidence. Its detector must have been heard within 3 s, and must have analysed one of its complete spans within 12 s, which passes over one incomplete span. Exporters report in bursts and get 90 s,
which would not have mended the second case. So collectors also say whose exports are arriving, and an `inject_only` host needs one that does. `status` names the hosts that lack either.

Spans come every 5 s, so that evidence alone can't stop holds within 5 s. The detector's probe therefore asks for 9,000 bytes. We didn't move it onto the connections that carry records, where it would queue behind them on a slow link.
A stuck detector also kept showing its last lag. The lag grows while a step is stuck, and a failed read shows in `/healthz`.

**Tests.** `Detecting.Holds*`, `ANewLeaderAllowsNoHoldUntilADetectorVouches`, `LagGrowsWhileAReadIsStuck`, `Plans.NothingIsHeldOnOrForAHostWhoseRecordsAreNotRead`,
`SiteHealth.AHostThatOnlyInjectsNeedsACollectorThatTakesItsExports`. The first three cases give 0 holds. In the fourth, the agents' counters, which lag by up to 1 s, last rose after 3.9 s and 2.6 s.

**Cost.** A dead detector's hosts pause for about 2 s before they move. A change in the set of such hosts sends all plans again, and while it isn't empty the leader parses each plan that it sends.
A fault that spares the probe but stops analysis allows up to 12 s of holds, and a dead exporter allows its `delay_seconds` and about 6 s more.
