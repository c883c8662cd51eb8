# `reaches` and `precedes`: one hop, and only what an argument allows

A shared gateway must not make all of its callers reach all of its callees, so the closure of `calls` won't do. The target was 60% of all
`reaches` after a day. **It was missed.** The design, [since deleted](bugs/chains-take-other-work-for-their-own.md), follows a request through one service. All figures are simulated.

## Where the claims are

These are shares of all true `reaches`, counted from the mesh files. The small meshes are `generate --services 120 --hosts 45 --rate 20000`.

| | full size | 400 services | small, seed 2 | small, seed 7 |
| --- | --- | --- | --- | --- |
| direct | 30.9 | 37.0 | 34.7 | 44.5 |
| two calls | 36.5 | 35.7 | 39.3 | 38.4 |
| … both callers have an owner to themselves | 33.2 | 31.7 | 35.0 | 32.0 |
| … and on some host no other owner calls the middle service | 29.0 | 27.1 | 25.2 | 23.3 |
| three calls | 21.7 | 18.9 | 20.9 | 14.6 |
| more | 11.0 | 8.4 | 5.2 | 2.4 |

So telling callers apart by host has a ceiling of 60% at full size, and needs no join. Most of these chains are quiet: on seed 2, 412 of the 588 two-call ones are used less than once a second, and 2% of that is few marks.

## Options that were not built

| option | why not |
| --- | --- |
| 0.2.0's: the mapper joins sampled requests and decoys by name | It got 22% where `calls` got 45%. A wrong match at a middle hop moves with the mark just as the true path does, so its soundness rested on decoys, not coins. Small changes to them let in false edges. The join also crosses shards |
| Send A's trials to downstream hosts | Exact, but the jitter adds up over hops, and the ripple also arrives by way of A's caller |
| Hold B, trace upwards using only the past, and see if A's call lasts longer | A wrong trace costs only power. But every call on the way must be waited for, and only a third of `waits` are proved in an hour |
| Pass the names of A's calls from host to host | The only sound way seen to go deeper, and to tell two callers on one host apart. A rough estimate is 240,000 names a second through the leader at full size, and analyzers would keep several spans. It is the next thing to try, for quiet links only |
| A reaches all that X does, if A is X's only caller | Gains nothing: a monitor calls every service |

## What was built, in order

| step | indirect `reaches` at 15 minutes (seed 2, of 977) | what went wrong |
| --- | --- | --- |
| Hold only A's requests to X | 20 | A call late in a handler has too wide a lag for a 1.5 ms hold. Proved `calls` fell from 65.5% to 62.4%, probably because these rules displaced theirs |
| Also hold replies during a lone request, and let the rule with more budget win | 35, with `calls` at 65.1% | the false claims below |

After the second step the other 553 two-call claims were: 187 with no clear fall in rehearsals, 145 beside another caller, 100 in too much doubt about background calls (half of them under 0.01 a second),
70 waiting for marks, and 51 in shared processes.

| false claim | the wrong assumption | mended by |
| --- | --- | --- |
| `precedes` in `background-worker`, 65 s | If no reply ever comes in idle time, a sole request owns the replies. A client that sends two requests together hides the first one's leftover work | A lone request must follow a pause of half the mean |
| `reaches` in `gateway-chore-in-step`, 120 s | What happens during a lone request, and never in idle time, is its own | A reply counts only from a service that is already reached ("Follow a mark step by step") |
| `reaches` in `bottleneck-behind-gateway`, 185 s | Competing work can only get ahead. It can at the gateway, but the held request's own call pushes it back at the next service | The window ends at the first reply |
| 8 of 175 `reaches` and 4 of 12 `precedes`, on a mesh of periodic clients and single workers | Idle time is a fair sample of an owner's other work. That holds only if requests come at random, and don't wait for that work | Hosts with repeating gaps are not trusted, and a reply's call must go out during the lone request |

On seed 7 at an hour, all `reaches` stood at 38.7% before the last three mends, 36.5% after two, and 36.2% after all. Direct calls gave 31.5 of those.

I expected sole callers to be certain labels. They aren't: three generated services in ten have a timer that calls some endpoint of a callee, which their requests may never use. Hence the doubt and its handicap.

The bet doesn't use `LagLaw`. Its score must fall with the count of calls from the trial on, and a law's score rises and falls. A single deadline also needs no fit, which matters with a test for every caller and callee.

## Results

One run of the small mesh with seed 7. No day was run. An earlier build, whose marks had more patience, had 41.5% of `reaches` at 4 hours and 43.0% at 8, with 32% of the budget still in use.
All are from before a last mend, for a job that causes a request to its own service. With it, `reaches` is 30.0% at 15 minutes.

| | 15 minutes | 1 hour | 2 hours | 4 hours |
| --- | --- | --- | --- | --- |
| `reaches` | 30.5% | 36.2% | 38.3% | 40.4% |
| … without this stage | 27.8% | 31.7% | | |
| `precedes` | 0.7% | 2.0% | 2.5% | 3.0% |
| `calls` | 63.5% | 70.7% | 73.6% | 77.2% |
| … without this stage | 62.4% | 70.9% | | |
| budget used | 49.7% | 39.2% | 37.2% | 33.8% |
| … without this stage | 47.5% | 34.7% | | |

No `reaches` or `precedes` claim was false there, or on the trap meshes and four seeds of the random traps, in runs of 15 minutes to 4 hours. That is about 5,000 `reaches` claims, most of them direct, and
400 of `precedes`: too few to show a rate of 1 in 10,000. With `--placebo` there were none.

The stage was to add at most a third to the CPU time of the analyzers and the mapper. By `perf`, it adds about three quarters after half an hour, since it goes on reading every owner's
messages when the calls' tests have ended. It added 160% in the second hour before it stopped joining trials that no test needs, and rehearsed less in mature tests.

## Second design: probes

Everything above describes the first design, which "Follow a bet back along its chain, by the names of the requests" replaced. Its tests of "origins" are in that commit's parent.

### What was missing

These are shares of all 5,872 true `reaches` of `generate --services 400 --hosts 150 --rate 100000 --seed 101`, counted from the mesh file.

| class | share |
| --- | --- |
| direct | 34.1% |
| used less than once in 50 s, which a day's marks can hardly prove | 10.8% |
| three calls or more | 22.3% |
| two calls, and the caller shares each of its hosts with another caller | 8.2% |
| two calls, and over 3% of the link's calls are background calls | 4.2% |
| through a shared process | 1.8% |
| other chains of two calls: all that the first design could see | 18.7% |

So no tuning of the first design could reach 60%. Only names tell two callers on one host apart, or go deeper.

### Options

| option | verdict |
| --- | --- |
| Send labels forwards with every request | Not built. It costs about 4 MB a round at full size for ever, and most marks fall on requests with no open question |
| Join sampled hops in the mapper | Not built. A sample that suits a busy link misses a rare caller, and the join crosses shards |
| Trace passively, and flip coins only for show | Not built. The claim would not rest on its coins |
| Trace by the last input within a millisecond or two | Not built. It would suit busy services, but each slow step mislabels a call, and those add up within a day |
| **Send each bet backwards** | Built. Only bets that scored travel, and a probe is due in just one span, so nothing needs to remember which have been counted |

The bets are now the core's, so the chains' own tester went.

### What it gained, and what soundness took back

Indirect `reaches` found on `generate --services 120 --hosts 45 --rate 30000 --seed 2`, of 977. The market changed between the groups of rows.

| design | 15 minutes | 30 minutes | 2 hours | 4 hours |
| --- | --- | --- | --- | --- |
| origins | 20 | | | 60 |
| probes, trusting any call that is never seen in idle time | 19 | | 145 | |
| the same with the new market | | 92 | | |
| … learning from all calls / scoring only the first call / both | | 97 / 96 / 99 | | |
| … with all three mends below, and no crowds | about 10 | 18 | | |
| … without the cut at 5 ms / the rule on replies / the vouching / all three | 11 / 12 / 23 / 41 | | | |
| … with crowds, and chains held to half of the budget | | about 20 | | |

The unmended probes had 60.9% of all `reaches` after 2 hours on seed 1, where origins had 54.6% after 4. On seed 2 they had 47% with the new market, against 35.8%.
Asking for 32, 4 or 1 proofs' worth of marks gave 47.0, 46.4 and 46.3% there. The first took a fifth of a settled mesh's budget, so it is now 2.

No trap, random trap or generated mesh had fooled that version. An independent attempt did so within half an hour, with ordinary set-ups.

| scene | the wrong assumption | mended by |
| --- | --- | --- |
| `job-behind-request`, `job-behind-reply` | Only a request brings other work. But the held request's own call moves a job at a shared queue, and the job's reply comes back | A call after any next input can only lose |
| `submit-and-poll` | Leftover work shows in idle time. It may always fall in the next request | A lone request ends at a call that follows no input within 5 ms |
| `timer-behind-balancer` | A timer's gaps repeat. Behind a balancer they are multiples | Holds must vouch that requests lead to the callee |
| `chore-called-back-later` | A call during any request is some request's, if such calls never come in idle time | Calls in a crowd of requests are not traced, even to their own service. On the demo that cost 9 of 18 chains at 5 minutes |

Counting a sham's losing calls after the next request too was tried first. It gave 20 chains at 30 minutes against 18, which is no difference, though we had expected it to be the main loss.

With every mend, seed 1 had 49.5% of all `reaches` after an hour, against 49.4% for origins. So the mends took back all of the first hour's gain. No longer run of it was finished, and the stage is 460 lines shorter.

**Still unsolved:** other work that calls one of the handler's own callees within 5 ms of a request, nearly every time. Three such scenes gave a false `reaches` or `precedes` in 7 to 26 minutes.
A call made while the lone request is still being held is surely not its own, and that is the check to try next. The vouching costs most, and it is done on each host apart, from lone requests alone. Sharing it
between a service's hosts, or taking it from the core's test of the same thing, should win much of the loss back.
