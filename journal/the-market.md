# Who gets the marks

## The problem

0.2.0 planned every host's marks in the leader, from every host's links. That search took 76% of the leader's time, and could not be divided: a callee's budget was shared among
questions of many callers.

## Options

| option | verdict |
| --- | --- |
| Split each budget once, as the study did | Simple, but settled services go on being delayed, and a rare call can't get more than 2% |
| One market in the mapper | Needs every law in the leader, and an exchange between shards |
| **Each analyzer asks; the kernel limits** | Chosen. "No aiming" caps each client at 2% of its own calls, so the clients' wishes can't add up to more than the callee's budget. The mapper only routes them |

Priority needs no coordination either. Each rule names how much of the instance's budget may be spent for it to run: half for `waits`, 80% for a busy client's calls, and all for a quiet one's.

## What went wrong

- **`waits` starved the calls.** At first every rule could use the whole budget. On 400 services, 864,000 of 1,046,000 holds were on replies, mostly for `waits` that can't be
  proved, and a call with 0.7 nats a mark had got none in 14 minutes. With the limits above, reply holds fell to 560,000 and the budget used from 56% to 38%. Due calls rose from 95.1%
  to 96.2%, and `waits` fell from 30.2% to 27.7%, together with other changes.
- **Half a budget is none** at 103 requests a minute, where 2% is two whole requests. A rule now always gets enough for two holds a minute.
- **A quiet client waited 50 calls** for its first reply hold, on each pair of instances: 450 calls for three on three. Now it can be held from its first call, but at odds of 2% until it has
  earned a hold.
- **Six tests on one input** counted as six reasons to hold it, though they share their marks.

## Holding a reply at the caller

The study found that this alone gives 90 / 69% of due / all calls in 15 minutes, against 99 / 79% when the callee holds. So both are used. Its worth is for rare calls: at odds of a half, a call
is worth up to 0.69 nats, against 0.098 at 2%. A request must not meet two such holds, so the agent spaces them, by 30 s on a multiplexed service. Its gain was not measured apart.

## Dividing the false rate

Each shard first got `α / shards`. That added `ln 3` to every threshold, and a replayed run published 10,670 edges with three shards against 12,740 with one. The threshold is already a
rate for each claim that the shard publishes, so only the "+1" needs dividing.
