# Reaching a request's later calls without an owner

Routes have since been [deleted](bugs/routes-record-rounds-not-trials.md).

## Problem

[The race](attribution.md) ends at the first reply, so it proved a call only if it came in a request's first group, or was the last that the answer waited for.
On `generate --services 120 --hosts 45 --rate 30000 --seed 1` with `--sensor requests`, these due calls were missing after 15 minutes:

| class | missing |
| --- | --- |
| first in their request | 47 of 163 |
| second or later | 65 of 99 |
| made in 1% to 10% of requests | 38 of 65 |
| from a process with two services | 28 of 36 |

Of the other calls, all 162 whose caller had under 100 requests a minute were missing. Half of the due calls come later, so I began there.

## Designs on paper

| design | why not |
| --- | --- |
| A reply is no door if its call was the service's own | A callee that calls a neighbour just before it replies gives the same records. Only a hold on that reply tells them apart |
| Prove that the calls to C are nearly all A's, and then use C's replies as A's | Bounding the strangers' share by ε takes about 13/ε marks. A call that follows 1 reply in 20 needs ε far under that, since it may follow just the strangers' |
| Hold the request and the reply of one run together | 2% of 2% |
| Trace each call back to its likeliest cause, and check the trace with one coin | That is 0.2.0, which was fooled in 44 ways |
| Give each pooled connection an owner for life | Two services in one process share their pools, and `requests` can't tell that they do |
| Clear a door because its service is proved not to call B | No test shows that. The door may lead to an endpoint that only A uses |
| Ignore a door if the call follows it too soon | A neighbour with no work to do calls within 45 µs, and the calls of one group are 55 µs apart. A limit would be a fitted constant |

## The design: count the runs that stay

Take the runs that really end in a call to B: request, call, its reply, and so on. If A does not call B, each run has a leg that passes between programs, and a hold on
that leg leaves the run in place. So the shares of runs that stay add up to at least 1 over the legs, whichever leg is false in which run. That needs no bound on strangers, and it
holds for a rare call as for a common one. Testing the sum gives up to 1 nat for each round of marks, however many legs there are. Testing each of k legs against 1/k would give 1/k.

Asking for a trial on every leg of one run would be an exact martingale. But budgets put only a third to a half of messages on trial, so three legs would lose nine runs in ten. Each leg
therefore saves up its odds, which assumes that on one route a trial doesn't depend on whose message it is. Pooling the odds over a whole channel would be simpler and wrong: an exempt client's
requests are never held, and may be just those that run in step with a neighbour.

After a mark the walk ignores doors, because the held work comes late and might open doors only in marked runs. That makes chance stays count more than wins. So each win is weighted by how often unrelated doors
stop a race of its length, up to the number of runs. This is the one estimate in the test. A false route passes only if it is over twice too high, while doors carry half of the calls and a neighbour in step makes the rest.

## Steps

Mean due / all `calls` at 15 minutes on seeds 1 to 3 of that mesh, which I tuned on. Differences under a point mean nothing. No row had a false claim but the one that says so.

| step | due / all | verdict |
| --- | --- | --- |
| the race alone | 52.5 / 32.0 | |
| routes, each bet on until it had lost | 50.3 / 30.3 | Worse. Most reply legs got no marks, since the callee's own tests took its budget, and dozens of rare routes each lost a few nats |
| and callees keep a fifth of their budget for replies | 51.5 / 31.5 | 52.1 / 32.0 without routes |
| and no doors at all | 58.2 / 35.5, with 16 false | A ceiling. It showed that doors were not the main loss |
| doors again; replies share the budget evenly; only the busier routes, and only while their record is clean | 55.0 / 33.1 | Not measured apart |
| and wins are weighted | 55.7 / 33.9 | Kept. On hosts with 8,000 messages a second only a tenth of races are won. It was not measured again after the next row, which it should help |
| and requests within 0.5 ms of another are skipped | 59.2 / 35.7 | The largest step. A busy service's other requests were most of the stays. 0.9 ms did as well, so it is now the shortest hold |
| and a claim's race and routes are averaged, in place of choosing one; a stricter limit on doubt | 61.3 / 37.0 | Limits of 0.25 to 0.5 differ by under a point |
| and a handshake's turns don't crowd the request; a reply's whole law | 61.9 / 37.6 | |
| *and a run also wins if a local door's request was held ("Follow a request from reply to call, where the owner is in doubt")* | *60.8 / 36.6* | Removed. It is sound, and reached calls that follow a call to a sidecar. But 1 door in 50 is held, two such legs never are, and the marks came out of other legs |
| the market without rests | 61.5 / 37.3 | |
| and lags are judged for the shortest hold, not the middle one | 62.9 / 38.4 | A 1.25 ms hold moved a wide peak into the tail of its own window |
| *and a one-leg route from B's reply to the answer* | *61.7 / 37.6* | Not kept. The race that it duplicates gets more from each mark |
| and a call of another request's run is no stay | 63.1 / 38.3 | Removed again: no gain, and it could hide a stay |

## What fooled it

An independent attempt found two faults, and both were a mark hiding the evidence against the claim. Each is now a trap in `route-traps.json`.

| scene | fooled | the wrong assumption | the mend |
| --- | --- | --- | --- |
| `overlap-when-held` | routes, 6 of 6 variants from 310 s | A mark leaves the rest of a false route as it was. But A's late call overlapped its housemate's on one connection, so the reply was in doubt and the walk stopped | After a mark, every reply that may be the call's own is followed |
| `overtakes-when-held` | the plain race, every variant within 105 s, with each sensor | A hold can only postpone doors. But a neighbour's call overtakes the held one in a queue, and its reply comes sooner. The absence of a call is a message too | A mark's outputs are counted whatever the doors do |

The second had been in the race from the start, and the trap meshes had not found it. Its mend first cost 6 points of due calls at 5 minutes (39.4% to 33.0%, on seeds 1 and 2), because
marks now counted outputs at long lags, where no sham ever wins. Weighing each output by how often its lag wins brought that back to 38.8%. Asking for no marks for `waits` changed nothing (38.7%).

Two cheaper mends were set aside. Requiring a ripple without doors as well would fail on a host that has both a door and an overtaking neighbour. Stopping a mark's outputs with the doors of
another moment would lose the race's proof, which needs no estimate.

## Result

On fresh seeds at "Record what the race's mend cost", one run each, with `generate --services 120 --hosts 45 --rate 30000 --seed 9102`:

| sensor | 15 minutes | 1 hour | target |
| --- | --- | --- | --- |
| `requests` | 68.1 / 41.7% | 83.4 / 54.7% | 70 / 50% and 80 / 62% |
| `connections`, `--pooling 0` | 55.3 / 33.8% | not finished | |
| `connections`, `--pooling 0.1` | 4.5 / 2.9% | not finished | 65 / 45% in an hour |

**Only the hour's target for due calls with `requests` is met.** The old build was not run on this seed, and the table of steps predates both mends, so the gain of the final build is not known exactly. With `owners`, on seed 1, 29 of the 36 due
calls from shared processes were proved in 15 minutes, against 26 before; other parts of the engine changed in between too. The code grew from about 850 lines to 1,420.

No run above had a false claim. Nor did that build in 10 to 15 minutes of `traps`, `hard-traps`, `long-traps` and the five meshes that had fooled 0.2.0, with `requests` and with `connections`; of four of
those five with `owners` too; of `route-traps` with each sensor; of `shared-traps` with `owners`; or of one random trap with `requests`. The traps had 1,201 `calls`, which is far too few to show 1 in 10,000, and no long run was made.

On 30 real machines with one core each, none of the 7 due calls from shared processes was proved in 15 minutes, where the simulator proved all 7. That was not traced.

What is still missing, from the tuning meshes:

| class | why |
| --- | --- |
| Callers under 100 requests a minute: a third of all calls on seed 1 | They get two marks a minute or none, and without an owner no reply can be held at their cost. This is the largest obstacle to 50% and 62% of all calls |
| Later calls made under about 5 times a second | A round takes 100 to 200 runs, so these need more than 15 minutes |
| Calls behind a call to a neighbour in the same group, and all that follow them | The door always opens first. Clearing it once for each route, by holds on the neighbour, is the next thing to try |
| Calls after slow work, or after a busy multiplexed callee | No leg is sharp, or no reply is sure |

## Pools under `connections`

Take a host with a pool into its service N, and an outgoing pool. In one estate A calls N over a pool, perhaps by way of another host, and N calls B. In another A calls B after as much work of its own,
and the pools belong to other programs. The records are the same, and so is the effect of every hold, since nothing on a pool can be seen or held. So no test can publish the second edge and not the first. Three designs,
on seed 1 with `--pooling 0.1`:

| doors | due / all at an hour | false on the trap meshes |
| --- | --- | --- |
| every pool | 6.1 / 3.2 at 15 minutes; the hour was not run | none |
| only pools within the host | 51.5 / 29.5 | 1 of 100 on `traps`, and 4 of 35 on `hard-traps`, in 15 minutes |
| no pool | 70.6 / 42.6 | 7 of 115, and 21 of 54 |

Only the last meets the target of 65% for due calls. The first is what runs. An exporter's packet counts could show that a pool was too quiet to carry a call, but the simulator has none, and most hosts have a pool that is busier than most calls.
