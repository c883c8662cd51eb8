# Checks that are quick enough to run

## Problem

`.ci/run` took 1,791 s on 32 cores, and had not passed in one piece during the last release's work. It ran the tests, the linters and the sanitizers in turn.
Each test program was one entry, so the unit tests took as long as `collector_server`, whose cases add up to 220 s, mostly asleep. Two suites ran alone while 31 cores idled.

## Where the time goes

| work | cost |
| --- | --- |
| A cold build with g++ | 77 CPU minutes |
| A cold build with ASan | 65 CPU minutes |
| clang-tidy on every file | about 88 CPU minutes, from 12 sampled files at 7.2 s each |
| The timed tests, in turn | 405 to 430 s |
| The unit tests | 2 CPU minutes, and about 5 minutes more of waiting |

So the floor on 32 cores is about 8 minutes of compiling, and the timed tests must run beside it and not after it.

## What each change gains

| change | gain |
| --- | --- |
| Each case is a test of its own | The unit tests take 77 to 108 s on three or four cores, where one program alone took over 200 s |
| Six cores are set aside for the timed tests | Their 7 minutes are hidden behind the rest. We feared late timers from the neighbours' load, but all 121 cases passed on three cores of a machine whose load was up to 60 |
| Compilers and clang-tidy run in the idle class | Not measured by itself. It is meant to keep tests that poll real time from waiting for a core |
| The stages run side by side | A fresh clone with an empty compiler cache passes in 1,006 s, with the packages already installed: 191 s to build, and then 432 s for the tests, 516 for races, 562 for lint and 814 for ASan. That misses the aim of 15 minutes. ASan's build has half the cores to the end, though the others are free by then |

The gate took 208 s on three cores after a small change. **It misses its five minutes after a change to a proto or a common header,** since nearly every file is then compiled again: 18 minutes on four cores, and 3 on 32.
When seven branches each did that at once, the machine was spent on rebuilding. Merging them all first and building once cured that. Precompiled headers for gRPC, Abseil and GoogleTest are the obvious next step, and are untried.

## ThreadSanitizer

Debian builds Abseil, gRPC and TBB without it. With Abseil's locks alone shown to it, 206 of 617 cases failed, on three kinds of false report:

| cause | cure |
| --- | --- |
| TBB's hand-over of tasks | It can't be seen from outside, so plain threads stand in for `InParallel`. TBB's own loops are therefore not checked |
| `std::timed_mutex` calls `pthread_mutex_clocklock`, which clang 14 doesn't know | Turn it into the older call |
| gRPC's completion queues | Release a tag when its operation begins, and acquire it when it is taken |

That left 39, all from an `absl::Condition` that another thread evaluates under the lock, which is now the one suppression. We did not try building the three libraries ourselves, which would add their cold build to every run.
It found no true race. gRPC's locks order many unrelated accesses, so that is weak evidence.

`-Wthread-safety` is on in the linter, and found nothing. It sees only `absl::Mutex`, and about 50 files still use `std::mutex`.

## Tests that failed now and then

| test | cause | evidence |
| --- | --- | --- |
| `test_a_floating_address_is_guarded_wherever_it_moves` | Linux adds an IPv6 address's local route from a work queue, even with `nodad`, so a first datagram can be lost. Our first guess, a full neighbour table, was wrong | The route was missing after 4 of 240 additions, and after none once the lab waits for it. We did not see the failing run's own packet |
| `Term.EndsWhenTheEvidenceCannotBeSaved` | The test leaps the leader's clock, and then stops it. If the collectors' clocks outvote the leap at once, no round ever comes | It hung in 6 of 240 runs, and in none of 720 once its clock goes on |

The controllers' and collectors' fixtures still poll real time.

## The order of folders

`questions` imported the collectors' client from `roles`. The client is now a floor of its own, `src/clients`. A check of link dependencies would have missed headers, since every library shares one include path, so the build reads the `#include` lines.

## Precompiled headers: tried, and not kept

One header of the standard library, fmt, Abseil's hash tables and protobuf's maps (161 MB) was given to 30 source files drawn at random. They took 169 CPU seconds with it and 211 without, and 147 with `-O1` too.
So most of the time goes to templates and optimising, and not to parsing. A fifth doesn't bring a whole rebuild near five minutes on a few cores, and ccache would have to ignore macros to share the result.

## The real stack's kills

Once, after `queue` was killed, `payments` and `storefront` failed a probe, and the blast radius had not named them. The blast radius was right: neither has a path to `queue`. The test kept no error and no log, so that run's cause is not proved.
A loop of 75 kills on two crowded cores showed the same thing once: after `mailer` was killed, five services that don't wait for it ran into the probe's timeout of 2 s.
The test took any failure during a kill for one by the kill. A service that wasn't named now counts if it fails again in any of three more probes, while the victim is still down. A call that is made for 3 requests in 10 escapes those 24 requests once in 5,000 times.
A failed run now keeps its errors and logs.

**Starvation was probably the wrong guess.** The next failure kept its logs: 706 users' requests failed in half a minute, and again only those that led to `payments` and `reviews`. The other pages kept their usual times, and both stalls ended at the same instants.
Node resolves a name with `AI_ADDRCONFIG`, which `strace` shows to list the host's addresses. PostgreSQL lists the interfaces for each new connection if `pg_hba.conf` says `samenet`, and only `reviews` keeps making those.
Such listings can wait for one kernel lock that all namespaces share, and which the other tests hold as they make and delete theirs. The shop now needs neither. The lock itself was not traced.
The test of a datagram that waits for its next hop failed in the same run, and took 14 s. It ran `ip` within the agent's wait of 0.75 s, and now has the neighbour start to answer ARP instead.

## Datagrams out of order

The test of a stalled receiver failed 5 times in 180 under ASan, and that was the product's fault. Its reader stopped after 1,000 reads of the 32 sockets, however few datagrams each gave, and then left earlier ones behind later ones.
It now counts datagrams, so only a flood stops it before the sockets are empty.

## A collector's retention

`RetentionIsEnforcedButNotByOneWrongClock` failed once in about 25 runs on a crowded machine. Its log shows that the collector with the fast clock first heard a peer after the records had come.
With no agreed time it goes by its own clock, takes the records for late, and keeps them for longer. That is the safe side, and it is meant. The test now waits until the collectors know each other, and demands the same as before.
It then passed 180 times in 180.

## Cores of their own were not enough

`ReportsEveryConnectionTrialAndLongLivedFlow` failed on its reserved cores, with every count right but its last span marked incomplete. It failed 5 times in 24 while the other system tests ran, and never in 50 once they had ended.
Beside the owners' tests alone it failed so 3 times in 18, with nothing dropped, and three more runs got "no route to host". The likely cause is again the lock on interfaces: the agent lists them at each seal, and a census that is a second late rightly spoils its span.
The delay line now has 16 devices and not 8, so each test holds that lock for longer. The test is unchanged, and the timed tests now start when the others have ended. That adds about six minutes to a full run.
To win those back, move the listing out of the agent's loop, and delete the line's devices in one request.

## A change that was not made meanwhile

`ABudgetUndoesNoExemptionMadeMeanwhile` failed once under ThreadSanitizer, and then crashed, since its frozen controller was still making the exemption when the test ended.
The client waits half a second for that controller, and the exemption had taken longer. So the budget was not the later change, and was rightly accepted. The list now has eleven frozen controllers, each of which holds the client until the other change is done.

## The tutorial runs with the timed tests

Its test waits for a chain to be proved. With twelve copies on ten cores that mostly took 70 to 147 s, but once 232 s and once 490 s, against a limit of 420 s. It now runs on the quiet cores, with the same limit and steps. That adds about two minutes to a full run, and no test follows the tutorial on a crowded machine any longer.
