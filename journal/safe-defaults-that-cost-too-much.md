# Two safe defaults for the budget, measured and not taken

**Problem.** Two kinds of traffic can still pass the budget with default settings, because their packets are those of ordinary traffic.

1. A request that is a long conversation, or heartbeats as long as requests, look like [a pool's connection](one-assumption.md).
2. A service's own call that [comes back to another instance](bugs/returning-call-held-twice.md) by a way that isn't found looks like any other client's request.

A setting is no fix, so we tried the safe default for each in the simulator. Each row is one run of 600 s of `ripplemesh generate --services 120 --hosts 45 --rate 30000 --seed 7101`, which has 86% of its links pooled. No run had a false claim.

| Rule | `calls` | `waits` | `depends` | Holds |
| --- | --- | --- | --- | --- |
| As it is | 300 | 133 | 200 | 29,400 |
| A connection is held once in its life, unless `longest_request` is set | 233 | 75 | 98 | 16,300 |
| The instances of a service that calls anything take turns of 5 s | 275 | 120 | 174 | 19,900 |

**Once for each connection** is the only rule that keeps the 5 ms for any conversation. It loses half of the dependencies in ten minutes, and a lasting pool then has no holds left for any later test.
The run flatters it, since the pools still earned in full. A true 2% would count each connection as one request too, so a pool of under 50 would never earn a hold. Nor would it help where requests are packed into one message.

**Turns** lose 8% of the calls and 13% of the dependencies, with under three instances for a service on average. A service of twenty would keep a twentieth of its holds.
They would have to cover every service that calls anything, since the open case is a way back that is not found. And they don't close it: a request can outlast a turn, and a call can come back to the instance that made it. That also needs the rule that holds nothing while a held request is open, which we did not add to the run.

**Decision.** Neither leaves ordinary pools their proofs, so both stay [assumptions](../docs/assumptions.md#the-budget), with their tests that are expected to fail. We did not run the bank, or either rule on real processes.

The first variant returned no trial from `Injectors::Try` if the pooled connection had `held` set. The second did so unless the time in units of 5 s, modulo the number of instances, was the instance's rank, and for the first 250 ms of each turn.
