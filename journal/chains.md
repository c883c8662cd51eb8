# Proving dependence from links, in place of the timing tracer

[The argument](chains-argument.md) says why the edges can be believed. This page has the options and the numbers.

## The problem

The timing tracer guessed which message set off which. It proved 7 to 13 of [the bank's](yardstick.md) 89 pairs, and 39% of the strong pairs of the mesh below.
It could not see past 2 ms of work, a Unix socket or a consumer, and it needed [won holds on each connection](own-evidence.md) to tell an answer from a push.

## What each change gained

S is `generate --services 150 --hosts 56 --rate 8000 --seed 8102`, for one hour with stalls and the governor. Each row is one run. Hosts rest for 25 to 33% of the time, and that alone moves recall by about two points, so the last three rows don't differ.

| | strong `depends`, of 228 | direct, of 159 | all `depends` | `waits` | `calls` | holds on requests; on replies |
| --- | --- | --- | --- | --- | --- | --- |
| The timing tracer, with pulses (5cad2234) | 88 | 77 | 170 | 72 | 346 | 11,461; 70,938 |
| Links, and `waits` from direct proofs, without pulses | 134 | 108 | 382 | 186 | 337 | 25,579; 68,443 |
| Without the pairing by won holds, with shared processes, and with no marks for rare chains | 150 | 117 | 430 | 192 | 347 | 12,503; 81,771 |
| Ways pass by their links, and rare kinds ask for no marks (c06da94b) | 146 | 115 | 412 | 194 | 337 | 13,220; 74,188 |
| No way through later calls, and a direct proof proves the call (9ca38792) | 144 | 113 | 408 | 192 | 346 | 12,318; 76,161 |

No run had a false claim. The three changes of the third row were not run apart. Shared processes gave 14 of its edges, and the fall in holds on requests is the pairing's.

These are the strong pairs of the fourth run, by the worst obstacle on their easiest chain:

| obstacle | pairs | proved | traced |
| --- | --- | --- | --- |
| A process whose threads can't be followed | 14 | 0 | 0 |
| A callee with under 50 requests a minute on each instance | 21 | 0 | 18 |
| Under 15 marks an hour can fall on the chain | 22 | 1 | 18 |
| Long work in an event loop | 2 | 0 | 2 |
| Any other, or none | 169 | 145 | 20 |

So about 75% is this mesh's ceiling, and the aim of 85% is out of reach on it. All 270 traced pairs do wait, and none of the 3 ignored ones. The simulator's links mislead less than real ones do, as the bank shows below.

An hour of `generate --services 400 --hosts 150 --rate 100000 --seed 55107`, at 0eccc926, proved 381 of 569 strong pairs, or 67%, and traced 156 more. None of its 1,338 `depends`, 625 `waits` and 1,185 `calls` was false.
All 682 traced pairs wait, and so does one of the 22 ignored ones. Only 65 strong pairs have one of the first three obstacles. The loss is in marks: hosts rested for 53% of the time, after 335,000 holds. Fewer marks on busy links may help, and were not tried.

## Real software

These runs had five cores of a machine with a load of 65 to 126. The first two took five minutes, and came before the fourth row above. None had a false claim.

| | `depends` | direct | `waits` | measured or inferred | inferred rows that suffered | trials refused for late timers or rests |
| --- | --- | --- | --- | --- | --- | --- |
| shop | 61 of 94 | 34 of 36 | 33 of 36 | 88 | 27 of 27 | about half |
| bank | 11 of 89 | 10 of 34 | 7 of 34 | 86 | 75 of 78 | over four fifths |
| bank, for six minutes, at c06da94b | 56 of 89 | 27 of 34 | 24 of 34 | 86 | 30 of 30 | none |
| bank, at 9ca38792, with stricter witnesses | 53 of 89 | 25 of 34 | 23 of 34 | 84 | 31 of 35 | none |

The last run's four wrong rows all lead to one forgotten call of an event loop, so the rule for tracing below is not enough. In the run of six minutes, `depends` rose by the minute as 4, 25, 38, 44, 50 and 56. In the first, the bank's hosts rested for 44% of the time, with 21% of the CPU stolen, so it got 565 holds. Its proofs did include both servers behind Unix sockets, and both consumers.

At 85838edc the bank ran for the full 20 minutes, beside a run of CI, with 2% of its CPU stolen and no host at rest. It got 2,362 holds, none over 5 ms, and no false claim.
It proved 73 of 89 pairs and 30 of the 34 direct ones, where 0.5.0 had 13 and 12. The count was 59 after five minutes and 71 after ten. Rows covered 84 pairs, and 84 of the 88 rows were right.
Most of the 16 misses lead through the event loop with 12 ms of work, or through the service that calls itself.
With `--stalls 1`, on a quieter machine, it proved the same numbers, all within nine minutes. Two of its 2,085 holds overran, as two of 0.5.0's 5,488 had under those stalls.

## Decisions

- **Unheld traffic finds the chains.** The old relays carried only trials, so every link had to be held for ever in case a chain led through it. Now the mapper names the unfinished steps.
  *Wrong guess:* we expected far fewer holds. In the first hour there are as many, because nearly every busy link is on some rare chain that is still open.
- **A way passes the other steps by its links.** At first it had to be prompt at each. On crowded cores only 50 to 90% of real replies are, and those shares multiply along a chain. Replaying the shop's records gave 66 edges in place of 61, from the same holds.
- **Two levels of score.** Making unwitnessed trials void would prove a half-witnessed link about twice as fast, by our arithmetic. But the factor's mean then exceeds 1 wherever an answer comes a hold's length after the reply, so it was not built.
- **Closed chains count for a link, and not for a trial.** A mark that loses often fails to close, so choosing trials by `closed` would drop the losses.
- **A Unix step uses the coin of the server's last call,** and not that of the way's origin. A later commit could swallow an earlier hold.
- **A kind is traced only if most of its calls are linked.** An event loop links a forgotten call whenever its reply is read last, which was 23% of one of the bank's. That gave the three wrong rows above, and a replay no longer has them. We saw this on the bank, so its share of right rows is no longer an unseen figure.
- **No witness counts beside a slower call.** A reviewer's best-effort call, whose timeout ended before a parallel query did, was released 35 to 60% of the time, though a freeze changed nothing.
- **"No delay" needs 97% of the rows to come after the answer.** With 80%, a service that awaited one read beside six forgotten writes to the same store passed. With 99%, the shop's one forgotten call did not. 95% of all calls must have such rows too, since a slow request's call may have none. By these rules and the one below, replays of the shop and the bank have no such row left, so the rule is now safe but of little use.

## What a reviewer found on real processes

| scene | the wrong answer | the wrong assumption | now |
| --- | --- | --- | --- |
| Start a job, make a best-effort call with a timeout, and then wait for the job | A false `depends` | That a later call which starts later also ends later | Only a witness proves a wait that a later call follows |
| A quiet API with a busy loop in the background | A false `depends` | That ten deliveries for each request make a consumer | A consumer takes no requests at all |
| Each request bumps counters, and one in 40 awaits the same store | "No delay passed" | That 1% of linked calls is noise | One linked call ends it |
| nginx's `mirror`, or a call that fetches for the next request | "No delay passed", and a rule was kept | That only the request itself can wait | The row stays, but keeps no rule and clears no suspect |

The first three scenes were run again for 110 s, and gave no false edge and no "no delay". The job's row is still traced, which is wrong.

For the first, we replayed three runs' records with each limit. Without the way through later calls, they proved 63, 65 and 54 edges. With 10 ms or with no limit, they proved 66, 67 and 55.
A limit of 10 ms (f1f37703) only makes the false scene rarer, so the way was deleted. A busy event loop now has no proof of any call but its last, and these estates have few of those. The figures above are from before that.

## What it costs

- A host whose threads can't be followed, or whose owners are unknown, now proves no `depends`. The timing tracer proved some there. Its last commit is the parent of 1c08db6b.
- The old test of `waits` lost the answers that won holds showed. The direct proof covers them where threads are followed.
- The tracer, its bets and the pairing by holds had about 1,700 lines without their tests. Their replacement has about 1,100.

## Not done

- The faster of two parallel calls is neither proved nor traced if it is always over 1.4 ms faster, though it suffers in a freeze. Its rows look just like those of a forgotten call with a quick reply.
- A step's marks are not weighed by the share of its calls that open chains use.
- The count of 30,000 claims, and runs of 20 minutes on real software were not made.
