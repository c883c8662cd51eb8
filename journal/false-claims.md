# Every way that the engine has been fooled

Each was found by a trap, a fresh mesh or real software, traced to its cause from the stored tallies, and closed at the
cause. Only one was chance, and no higher ripple threshold would have helped: the ripples were real, at up to 452 nats.

| what fooled it | found by | cause | fix |
| --- | --- | --- | --- |
| the caller's next call | 9 false of 96 on the traps | I took the connection's end for the answer. The client closes, so the end comes up to a round trip *after* its next call | a call that starts near the end and outlasts it doesn't count |
| the same, on a 1 ms clock | traps | a local request is itself an outgoing call in the same tick, and was traced as its own callee | no link from a service to itself |
| a neighbour's chain with similar timing | 1 of 856 | a refuted link started afresh each time, and got endless tries at a bar of 2 nats | a bar of 4.5 that rises with each refutation |
| a caller's calls beside one that it didn't wait for | 2 of 902 | I compared a trace from the held reply with one from the unheld time. The hold moves the chain whoever owns it, so only the first could ever match | one trace, and two times for the answer |
| a neighbour that answers early and calls on | 1 of 710 | the start coin passed on one link and the reply coin on another | both must pass after the same reply |
| the same again | 1 of 723 | 36% of a link's calls were the neighbour's, which a link can bear, but what followed them was traced too | a door known to carry calls stays raced |
| a neighbour's calls in a link's tail | 2 on a fresh mesh | they weigh little in the audit and much as anchors | nothing is traced past a door that opened well before |
| the caller's next call, on a busy channel | 1 on a fresh mesh | noise passed for calls before the answer, for a while | those calls must be significant alone, and each is checked again when scored |
| chains of three or four pools | new traps | with no work they fit in any lag | followed to five hops where hosts have few services |
| a busy door on a 1 ms clock | new traps | the decoy interval covered one tick more | decoys are whole ticks apart |
| `precedes` through a freed worker | new traps, 1 on a fresh mesh | the next request's first call does follow the reply | no evidence when any request ends just after the reply |
| `reaches` through a gateway | traps | the caller's next call, or a call sent off with the answer, arrives with the request's own | such calls aren't followed |
| a leaf in lockstep with its caller's repeats | a fresh mesh, after 100 minutes | chance. The reply coin's ripple was real whoever owned the calls, so all rested on a sign test at 6.9, which one decoy in a thousand passes | a test of the answer needs the full threshold |
| `reaches` through a gateway's queue | traps, after 4 hours | a queued request lasts just long enough to cover the calls of the one ahead, and its decoys were cut off at the same length | decoys aren't cut off |
| a busy neighbour with a rare endpoint | traps, on another seed | its first two holds both fell on other requests, which cleared the door for good | more holds where strays are likely, and the audit goes on after clearing |
| the caller's next calls, as calls after an early answer | 3 of 41,250 | I compared held answers with the rest, but reply holds go to chosen clients, so the two had different calls | only calls that come *ahead* of a held answer count |
| a neighbour called twice in a row | 1 or more of 41,250 | its first request ended just after the second call began, outside the gap | gaps reach 150 µs further |
| a pooled neighbour, cleared by another host | 9 from one service, on a full-size mesh | to win half a point I had let any link elsewhere vouch that a pool wasn't needed. That host got other requests, whose link ran through a door | only a clear link vouches |
| nginx → HAProxy → application | real software | a proxy answers about 34 µs before it closes its own call, so its answer missed the gap where I looked for it | the gap begins when the reply was ready |
| a neighbour's chain, picked up by chance deep in a trace | 2 of 1,374, after 2.5 and 3.4 hours | the held trace is long and the unheld one short, so chance finds were not cancelled, and what follows a stranger's call does move with its reply | decoys from every moment of a trace; a link doesn't count if a neighbour has it at twice the rate |
| the caller's next call, taken to keep its time | 1 of 1,200, after 38 minutes | probably chance: a bar of 3 standard errors, tried in every span, with nothing behind it | 5.5, unless the channel is quiet |
| `precedes` through a worker that is held after the reply | traps, with calibrated delays | the queued request contains both calls | every call on the way must end before its request does |
| a pooled neighbour's group, with a callee in common | 1 of 2,811 | the lead was cleared because the caller makes it too, on another host | a lead vouches only for calls that show on the same hosts |
| a neighbour that calls at once, with no work | 3 of 8,452 on the second generator, within 22 minutes | I had opened its door 130 µs after the caller's burst, from real processes that never took under 165. Simulated ones take about 107, and their own bursts then carried the door further | 85 µs, and no link counts if one door carries 65% of it. Recall didn't fall |
| a lead that was a neighbour's call | 1 of 3,030 on crowded hosts | its link had passed a bar of 1.5 nats, and its edge was true of another link | a bar of 4.5, and no companion that a neighbour makes with the same lead |
| a mark that leaves and returns over pools | the traps on real processes, after 22 s | probably the other host's report came later, which the simulator never does. Its pool was not yet known, so the path was ruled out, and that answer was kept for 15 s. A unit test shows the same | a pool that only its far end has reported rules nothing out |
| a partly pooled neighbour on all of the caller's hosts | 1 of 36,105, and 1 on the second generator | one of the rules that narrow the veto let it go; I did not find out which | a path that new connections show end to end is never ruled out. Both went, at no cost in recall on the tuning mesh |
| a database connection that closes after the request's last call | real software, before any claim | a hold on its first reply moves everything | nothing is traced on from such a close |
| the caller's next call, as a companion | random traps | companions had no caller's door at all. After a quick last call, the caller's own is only 0.6 ms behind | a call that the answer may have caused is no companion. Trap `caller-after-quick-call` |
| a neighbour that is called twice | random traps | chance was measured a fixed time earlier, just where the first repeat had opened the same door | that time is scattered over 8 ms. Trap `repeated-neighbour` |
| the caller's next call, beside another's in lockstep | random traps | the other's calls kept their time under a held answer, and vouched for the whole link | few calls may wait for a held answer, and calls that stay count even from behind a door |
| a pooled neighbour's rare call | the second generator | reply coins gathered the proof before the path could be seen, and the suspect came too late | the search is made again before publishing |
| `reaches`, by a slight excess | 1 in 6 hours on a generated mesh | 32 moved and 9 stayed, which passed three to one at some moment | four to one, and 6 more |
| a call that a neighbour leaves running | long runs | it starts or ends just as the caller goes on, so the trace followed the neighbour from there | nothing is traced past it. Traps `left-behind-call`, `calls-on-beside-caller` |
| calls that move when nothing is held | random traps | a door shut out the calls at the usual lag, and others came one hold later | shams are scored as marks would be, after replies and arrivals. Traps `moves-unheld`, `first-call-moves-unheld` |
| two halves of a proof, after different replies | long runs | reply marks were added up over all replies | a reply's marks count only once requests move the calls after it |
| a pooled neighbour called twice at once | the second generator | it makes more calls than its share of one | the count is no sign if one step often has several. Trap `pooled-in-parallel` |
| a lead behind a call in lockstep | long runs | the lead's pair was proved, but not the way to it | coins must have moved every call on the way. Trap `lead-after-lockstep` |
| `reaches` through a freed worker, from a far client | long runs | the connection ends a round trip after the worker has gone on | the answer is dated by when it left. Trap `worker-at-far-gateway` |
| a few requests that come back over a pool | 1 of 14,950 on the second generator | the neighbour's call fell in the tail of the caller's own link, and its next call looked like a rare one. A pooled neighbour has no links to contest that | see below. Trap `returns-beside-own-call` |
| two pooled neighbours with a like link, one on each host | 2, on the second generator | each cleared the other. Any of several links could be the match, and the hosts' other links were ignored | only the strongest of its kind is compared, and the totals must agree. It cost 0.1 points |
| doors that the same client opened just before | random traps, 2 hours | a long link's decoys fell on them, so the door seemed always open, and was cleared | decoys spread over four times the lag. Trap `doors-before-the-request` |
| the caller's next call, taken to keep its time | the same | the decoy for calls that wait for a held answer fell on the client's earlier calls | it is taken 60 ms further back. The trap `callers-calls-before-and-after` went from 46 of 100 seeds to none |
| `reaches`, by requests that a hold brings together, or by a stray after a reply | the same, and the second generator | [reaches.md](reaches.md) | Traps `meets-at-gateway`, `stray-deep-in-a-trace` |

[tracing-backwards.md](tracing-backwards.md) and [bursts-and-twins.md](bursts-and-twins.md) have more, from building those.

Many of them are about when something *ended*. Starts are facts; ends are somebody's habit.

The traps alone were not enough. Ten of these came only from generated meshes, at first about one in a thousand edges, where
two or three ordinary things coincide.

## Short runs hide the rate

At 15 minutes, 40 meshes had 2 false calls in 32,030, and I took the promise as nearly met. The first mesh that I then ran for
four hours had 2 in 1,374. A leak of a few percent needs hours to reach a threshold, and then always does. A second generator
with other habits (no work between steps, steady lags, periodic clients) found in one run what ours had not in ten.
Three false claims from commit 2fbe424 were never traced one by one: the simulator's delays have changed, so their seeds
no longer give the same traffic.

## Cut the scene out

Five of the six scenes that fooled the engine in 112 hours of random traps did so on every seed once cut out, in about a second each. So did two of the three
from the second generator, with only the endpoints that the caller reaches. Dropping calls one at a time, while the claim stayed, left three of them with five
services. Reading the mesh alone I blamed the wrong neighbour. What looks like a rate of 1 in 10,000 is a rare scene that fails every time.

For calls that come back over a pool I built two cures. Both shut the trap. Ten meshes of 400 services, at 15 minutes:

| option | due `calls` | `reaches` |
| --- | --- | --- |
| none | 83.0% | 26.6% |
| trace nothing past a call that an earlier one may have caused (3325394) | 82.0% | 25.1% |
| the same, only where that door is open under 30% of the time | 82.3% | 25.4% |
| **trace on, but not to rare calls** | 82.4% | 26.3% |

Sparing doors that placement has shut brought the leak back: placement shows that a door can't carry *all* of a link, and a few calls are enough.

## Still open

At commit 1cabc80, 32 fresh meshes had no false call in 34,883 at 15 minutes, and a full-size hour none in 15,508. A day on 400 services had none either, where 47e8df6 had one false `reaches`. Random traps are far harsher than any
estate. At 2 hours they had 6 false calls in 17,500 before the last four rows above, and 2 in 9,143 on fresh seeds after them.

| mesh, scene | claim | what I know |
| --- | --- | --- |
| random traps 8461, r25 | a reaches x | a held request gets to a gateway just as a neighbour in lockstep calls x. It happens because every hold is 4 ms. Holds of varied length would cure this whole kind, at some cost in evidence |
| random traps 9001, r32 | a calls d | on every seed; not traced |
| random traps 8422, r11, and 9012, r9 | b calls z, and d calls e | on few seeds; not traced |
| `callers-calls-before-and-after`, seed 9110 | a calls b | 1 run in 115, after 4 minutes. Probably chance, as the calls that wait are allowed only one standard error |

Other paths that I know to be unguarded: a first link that moves with shams is still traced through, and a call that an earlier one may have caused can still lead
others if the request waits for it. Taking any service with a call left running as a possible owner of a pool changed no false claim in five hard meshes, and was dropped.
