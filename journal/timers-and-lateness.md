# What shows that a late reply makes the answer late

## The problem

A witness says that a request was blocked on a reply. That was taken for a wait, and three times a tester showed a false edge: a timeout ends the block, and a later sleep or call absorbs the whole timeout.
Each time a rule was added, for the deadline of the sleep, for work that rested, and for naps that shrink. The fourth scene had a watchdog that already slept for an earlier request, and gave a false edge in three runs of three.

All of those rules tried to find *the request's* timeout, or to tell a harmless sleep from an absorbing one. Neither can be read from one request's events.

## The argument

Say that the reply came at *r* and the answer left at *a*. The witness shows that the answer follows the end of the wait. So if the reply could have come after *a*, with the wait still unbroken, then the answer would have been later, whatever lies between them.

Only the reply, another input or a timer can end a wait. A program keeps a timeout by sleeping on it, in some thread, with a deadline that is no later than the timeout. A heap of tasks, a wheel and an event loop all do.
So we need not know whose timer it is. **A reply is released only if no timer of the whole process was due until 5 ms after the answer.** The time from *r* to the first such timer is the row's **patience**.

- The deadline of a thread that is awake still counts, since it may be about to sleep on the next one.
- A thread that handles another request keeps no timeout for this one. Nor do four threads of the JVM's own, which are known by their names.
- A thread that has slept since before the following has an unknown deadline. It let all calls since then go by, so patience is at most that long.
- A reply can come before its timeout has been slept on. It then has the patience of the socket's last call that did wait.

**Chains.** A delay passes a step only up to that step's patience, and may lose all of *a − r* there. So each way carries its **reach**: the least of its reach so far and the step's patience, less *a − r*.
A released step counts only if some reach is left. That ends the false edge from a padded client above a service with a timeout. A step whose answer follows at once passes any delay, and needs no reach.

The same rule covers an answer that a timer would have sent in the handler's place, so the rule for watchdogs went too.

It assumes that nothing ends the wait but a timer of the process, or a slower call of the same request. A watchdog in another process, one that spins without sleeping, and a timeout that the next request checks would all break that.

## The options

| | shop, of 92 | bank, of 89 |
| --- | --- | --- |
| No check, which is unsound | 50 | 44 |
| The answer must come later, by the coin | 18 | 12 |
| No timer before the answer (chosen) | 49 | 43 |
| Either of the two (9a2acbd8) | 49 | 43 |

These are replays of one run of each estate, for four and five minutes, on a machine with a load of about 90. The runs used the last row's rule, and stopped holding a step once that had proved it. So the second row would gain from a run of its own.

**The coin alone was the first plan.** A sham looked unheld only if its answer was among the quickest of its kind, and a mark lost if its answer was as quick. It needs no theory of timers, and we expected it to carry most proofs.
But where later calls or long work follow a reply, the rest of a request takes 10 to 40 ms, and varies by about as much. At most 30% of shams were then prompt, against mostly 50 to 95% by timers.
Timing the later steps one by one can't help, because the noise is in the very call that may absorb. The false scene's job varies by 13 ms, so by our arithmetic it would take 650 marks to tell it from a true wait.

**Both together** proved no edge more, and would have had the holes of both. A hidden timer that queues an answer does make held replies' answers later. So that test was deleted.

**Unheld traffic as the experiment** was rejected by argument. An absorbing call is shorter when the reply was later, but a heavy request or a busy machine makes both longer, and hides that.

## What it costs

A process with frequent timers of its own loses its long waits. With a tick every 100 ms, 53% of replies before 31 ms of work were released, and 37% before 55 ms. A wait with more work than the tick's period is neither proved nor traced.
With the JVM's own threads left out, a default JVM had the same median patience as one without statistics, 47 ms, which was that tick's.

Half an hour of `generate --services 60 --hosts 24 --rate 3000 --seed 8102` proved 69 `depends` where it had proved 74, none false. The median width of a gain's interval rose from 1.01 to 1.19 gains, and 63 of 64 held.
That is one run of each, and the later build also shares its marks differently, with a third fewer holds.

## Traces, gains and "no delay passed"

- **A trace needs that its kind is sometimes released,** in 3% of its linked calls. Even a saturated event loop has 4% or more, and no false scene has any. This ended the wrong traces of all the testers' false scenes. A trace also lapses if answers overtake over a tenth as many replies as are linked.
- **Holds say whether a short delay passes.** Each mark votes by how its answer's time ranks among unheld ones. If they show that a kind absorbs delays, its ways lower the gain's estimate and end its trace. A lower bound now needs votes that delays pass, or an answer at once, so calls with noisy work after them have a lower bound of 0.
  *Wrong guess:* the sampler first left out such calls from then on. The samples from before the verdict kept the estimate near 1 for many minutes, so the mapper now scales it.
- **A trace is no step of an inference,** and gives no lower bound.
- ["No delay passed"](bugs/ignored-replies-delay-later-requests.md) needs later requests to be seen going on.

## On real processes

| Scenes, under a whole cluster | Holds | Result |
| --- | --- | --- |
| The testers' job under a watchdog, job in Node, padding under a watchdog, padding to a random time, shadow call and best-effort call in Go, for 130 s | Enough to prove each call | No edge and no trace |
| A padded client above a timeout, twice | Enough to prove the lower edge | No edge, but still traced after 170 s |
| The flushers `single`, `combine` and `hidden`, and the job, for 120 s | 4 to 12 each | No release in 8,300 calls, no edge and no trace |
| The study's 24 other false scenes, and one more, for 100 s | Next to none, as the machine's timers ran late | No edge and no trace |

The last row shows that no false witness arises. It doesn't test the four scenes whose answers follow at once, which only marks can expose.

A padded handler with no timeout was proved, rightly, but still had an estimate of 1 in two runs. The verdict then needed odds of 100, which took more marks than the proof. It now needs 10 where the times are sharp.
That, and the trace of the padded client, were checked only on scripted records, because the machine allowed no more holds.

Replays of the two estates' records had no wrong row among 38 and 37 traced ones, where the bank's run had two. Rows covered 88 of 92 pairs, and 81 of 89. We had read the bank's wrong rows before we chose the rule on releases, so its figure is not an unseen one.
A later run of the bank, with two fifths of its CPU stolen and only 9 holds, traced 72 of 89 pairs and no other. No run of 20 minutes was made.

## io_uring

A server that does all its socket calls through `io_uring` had no row for 75 of 75 requests, so it gets no edge and no trace. A timeout that `io_uring` kept for plain sockets was not seen at first: 90% of replies were released beside one of 10 ms. Timers that start within `io_uring_enter` now count, and none is.

## Not done

The faster of two parallel calls is still neither proved nor traced. On the shop it is the slower one in 2% of requests, and then it is linked, so those rows could vouch for the others. Its short delays are absorbed, though, so such a trace would need an estimate of its own.
