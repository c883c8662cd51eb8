# A second reading of the tests that changed with the kernel's links

A model that wrote none of the code read the removed and altered lines of existing tests and checkers, from e56cb52b to 8ce9d985. It built and ran nothing. It read few of the new tests, only the names of the pulse engine's own tests, and the product only in spots.

## Weaker without cause

Two remain, both in `tests/threads/witnesses_test.py`, which is itself new:

- **A consumer may misplace half of its rows**, where the limit was 2 rows, and 2 of 100 were seen. The stated cause concerns only its first rows, before it has idled.
- **The earlier of Go's two direct calls has no floor.** A new rule cut its share of witnesses from 96% to 40% on purpose, but that is still above the old floor of 30%.

The authors mended the others after the first reading, and the reader read the repairs:

- **The three tests of bounded gains** went with the bounds, though the map still says that no delay passes a call. No test ran the scene in which only slow requests wait. They are back for the new claim, with the same scenes and lengths, and the same commit made its rule stricter.
- **`ANewConnectionOnTheSamePortStartsAfresh`** could no longer fail, since its new connection never paused. It now does.
- **The pulses' tests in the kernel** were the only ones there of a client's four holds in a row, and of unsure clients by address. Both are back for single trials, as is the broken build that tries the outside check of each client's share.
- **The recorder's test of thinning** passed with no message shipped. It now demands from 1 to 10, where it once demanded exactly 10.

## Weaker with cause

- **Pulses, the timing tracer and pairing by holds** took their own tests with them. The pushes and subscribers that the deleted pairing scenes imitated still must show no answer, in `NothingShowsAClosedLoop` and the tests of pushes.
- **The `requests` sensor** proves no `depends` any more. Five sets of deceptive scenes now run with misleading runtimes in its place, and `IsNotClaimedOfANeighboursCall…` can no longer fail. Its scene still runs with owners.
- **`AWriteThatEndsOnTheAnswersTick…`** no longer proves a wait through a later call, since that rule gave false edges. Its deceptive halves remain.
- **`ADependencyThatNoTestCanShow…`** needs an event loop with a tick, since links now prove its old scene.
- **`WhatDoesNotPassAgainGoesByARecord`** is given losing marks, and a new test covers a wait that gets no holds.
- **`verify`** asks for traced requests only in records of format 4, and a removal as `unawaited` has no statistic to check.
- **The fault checker** allows holds at callers only for the host that has no agent. It judges their sum by the clock minute alone, as the promise now says. The fault trial reads every message back, so no fault test covers thinning.
- **`ReportsEveryMessage…`** leaves out only the replies whose requests came before the agent.
- **`ASettledServiceThatWaits…`** is given traces and an open step, since records are now kept only for open tests. Its assertions are unchanged. The shipping test of a quiet service no longer checks that the analyzer times it, and its name says so.
- **Gunicorn's witness of naps** has uneven replies and a floor of 40% in place of 60%, since a nap must now be learned. The witnesses' tests now run on quiet cores, like other tests that measure real delays.

## As strict

- Every set of deceptive scenes that had to give no false claim still runs, for as long, with the same floor of recall. The scorer judges the old kinds as before.
- The budget's tests use single trials with the same limits, and the agent's tests cover all of the 8 lanes that remain.
- `OpenTestsOutliveRestarts…` restarts nine times as often. A proof must span two restarts in place of three, which still includes a new split, and no proof may be lost.
- The tests of clients that always shake hands, of `inject_only` and of a stopped container's address demand the opposite of before, on purpose and as exactly.
- The tests of small falls in a gain, ended dependencies, softflowd, renames, leads and damaged copies demand as much or more.

## Older changes that had no second reader

- **The Overload test's stall detector** is as strict in its last form. In a98f6011 it added up a thread's waits over 1.5 s, which excused too much, but 393c6668 counts them within 150 ms. A try with exactly two copies is still needed.
- **`ProvesAChainWithItsGains`** is weaker with cause: only the interval's width goes unchecked under stalls.
- **`ACorrectedEntryIsProvedAgain`** is weaker with cause. It runs without stalls, as it first did, and a twin with stalls demands that no true edge leaves. Nothing shows that an edge is proved again under stalls.
- **The outside check's edits since 6ff57dd6** are as strict. They follow a renamed reason for drops and a file that replaced another, and they drop the figures of pulses. The demands on each client's share are unchanged.

After this reading, both limits in `witnesses_test.py` were tightened. The consumer may misplace 4 rows, where six runs had at most 1 of 75, and the earlier call in Go has its floor of 30% again.
