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

## The second market

The first one left `waits` 6 points behind the study after an hour. Figures here are means of four runs on the two capped meshes of [quiet-services.md](quiet-services.md), for all calls of services with an owner of their own. Their standard error is about 0.4.

| change, each on top of the last one kept | calls, 15 minutes | `waits`, 15 minutes | calls, 1 hour | `waits`, 1 hour |
| --- | --- | --- | --- | --- |
| the first market | 72.8% | 32.3% | | |
| a belief in place of rests; only tests that can finish; the first check of [late waits](late-waits.md) | 72.9% | 28.3% | | |
| *asking to finish in a 32nd of the age, not an eighth* | *72.8%* | *28.4%* | | |
| *and odds of 1/32 in place of 1/16 on busy inputs, and 1/8 on quiet ones* | *73.0%* | *28.3%* | | |
| relays, and the second check of late waits | 72.7% | 29.0% | 82.0% | 39.1% |
| **a limit from each rule's value** | 74.1% | 33.8% | 82.5% | 42.2% |
| *no filter for bursts of calls, and no check of late waits* | *72.8%* | *35.4%* | *82.0%* | *43.6%* |
| chains by probes, ranked with the waits | 72.9% | 32.2% | 81.2% | 40.4% |
| **chains limited to half of the budget** | 73.4% | 33.9% | 82.8% | 42.1% |

- **Rests were slow.** A test rested after losing 3 nats, but the smallest stake loses 16 times slower than a true ripple wins, so a false lead cost more marks than a proof. Each stake's wealth is also the likelihood of a ripple of that size.
  So the marks now follow the posterior, and a false lead fades by itself.
- **Fixed priorities starved the waits.** A rare call keeps a callee's requests held at 2% all day, which leaves nothing for rules that are limited to 1%. One wait that needed about 40 marks was still unproved after four hours. Each rule's limit now falls by a twentieth for each quartering of a mark's value, down to three
  quarters. A rule that is alone loses little, and the kernel's one count does the ranking across hosts.
- **The odds were a wrong guess.** By arithmetic a sharp mark is worth 4.4 nats at 1/32 and 3.7 at 1/16, which should have been a point. It was not measurable.
- Limiting chains cost 3.3 points of `reaches` after an hour, and won back 1.6 of calls and 1.7 of waits. Calls are the main job.
- **A wrong guess about real software.** On a crowded machine the real stack stuck at 34 of 41 calls, while its quiet services spent their whole budgets and 15 waits were proved. Noise makes a call's test weak, so a sharp wait outranked it, and
  that looked like the cause. It was the load: side by side, the first market gave 26 calls and this one 27. The change was kept, since calls are the main job: for its first half hour a call outranks every wait, and a wait gets half of the budget.
  In the simulator that changed calls at 15 minutes from 73.3% to 73.5%, and waits from 32.3% to 27.5%. Raising the calls alone gave 73.6% and 32.0%, but on a quiet instance limits of 95% and 100% hardly differ.
- **Weak waits on hot channels used a third of the whole budget.** On `generate --services 100 --hosts 38 --rate 50000 --seed 21`, in the second hour, waits asked for about 350 of its 1,000 marks a second. With no test of over 30,000 marks that fell to 50, and
  with none over 5,000 to 8. Waits after two hours were 50.4%, 51.9% and 51.7%.
- Learning from 12 steps for each message in place of 32 gave 73.1% against 73.5%, which is within the noise. It was the detectors' largest cost.
