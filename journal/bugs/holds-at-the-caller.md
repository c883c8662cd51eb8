# Replies held at the caller broke the callee's budget, the 5 ms and exemptions

State: fixed

**Found by** an independent tester of the agent (a model), with default settings and no fault.

| case | what the clients timed |
| --- | --- |
| A service with 90 requests a second calls a quiet one for one request in 40 | 30% of the quiet one's requests were delayed, and 37% with its budget lowered to 0.5% |
| A service sends its headers early, and then makes 60 calls in a row | One request lost 13.1 ms in eight holds. Plain curl over TLS 1.3 lost 10.9 ms |
| An exempt service reaches its database through a proxy on its own host | 13 to 17% of that host's calls were delayed |
| 900 idle WebSocket clients send pings, beside 4 real requests a second | 7 to 10% of the real ones were delayed |

**Cause.** To prove rare calls sooner, a caller's agent could hold a reply as it came in, and pay from the caller's budget. That made the payer differ from the one who was delayed. It also needed to know
which of the caller's requests were still open, which it guessed from the first bytes that left. The same guess let a request of over 30 s on a multiplexed connection meet several holds.

**Fix.** That kind of hold is deleted, with its rules, its count of unanswered requests and the kernel's table from owners to instances. Only the instance that serves an exchange holds it.
Batches that have such trials still open, and their trials are still read.

**What it cost.** We measured three engines in the simulator. In "both pay", a hold at the caller also had to fit the callee's one count, which real hosts could only do by talking to each other.
The figures are the shares of all calls in the map, from one run each of `generate --services 120 --hosts 45 --rate 30000 --seed 2` and `--services 100 --hosts 38 --rate 50000 --seed 9305`.

| | 15 minutes | 1 hour | `waits` at 1 hour |
| --- | --- | --- | --- |
| the caller pays | 72.1%, 69.4% | 85.5%, 78.3% | 33.3%, 40.0% |
| both pay | 69.7%, 68.5% | 83.6%, 76.9% | 29.9%, 38.3% |
| deleted | 69.9%, 68.7% | 83.4%, 78.5% | 29.7%, 38.8% |

Due calls stayed at 99%. So deleting costs up to 2 points, all in rare calls, and "both pay" would have won none of it back: a rare call usually goes to a callee with little budget. A day was not measured.

**Tests.** The plan has no such rule to test. In the tester's cases, the quiet service had at most 1.8% delayed, no call of the exempt host was delayed in 1,318, and no export of 53 lost over 5 ms.
The script with the exports also demands some hold, and its only holds were of the deleted kind: no quick request makes a call, so nothing is worth testing. In its replacement each quick request calls the database.
0.3.0 fails that too (5 of 10 exports, up to 11.3 ms), and the new agent passes with 10 holds.
A test, since deleted with that layout, covered the saved budgets, whose layout changed.
