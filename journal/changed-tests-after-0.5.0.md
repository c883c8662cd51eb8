# A second reading of the tests changed after 0.5.0

A model that wrote none of them read the removed and altered lines of existing tests, from 0c6ee581 to 57463098. It ran nothing. It did not read most new tests, the scenario files, the stack's new shared modules, or the product beyond a few spot checks.

## Regressions that a change hides

- **The tutorial** sets `keepalive_requests`. With nginx's default, its proof takes 203 to over 420 s, where it took about 100. The journal admits it, but the README doesn't, and nothing tests the default.
- **`ClaimsNothingFalseOfAGeneratedMesh`** lowered its floor of waits from 0.07 to 0.05. **`MapsEveryCallOfTheDemo`** alters the demo's buyers to keep its floor. Both losses follow from lending no proof, but these are a limit and a workload changed to pass. Their checks for false claims remain.
- **`ABusyHostsRareStalls…`** is deleted. Three stalls in 30 s again refuse a host for up to 30 s, the rule that [was rejected](agent-cost.md) for busy hosts. Open tests also get up to twice the former share on late hosts. The journal entry for this is linked but missing.
- **`ItsBootTellsAPiecesFurtherRecordsFromACopy`** is deleted. Records that are sealed again after a crash now get a new share, so readers add their bare counts twice. That takes over 500,000 connections in one record. The reader's test still assumes the old boots.

## Weaker

- `TakesNoCoincidenceForAWait` and the demo's test keep the old simulator. On the new default, the wait traps run for 30 minutes, not 120, and the demo has no floor.
- `WhatNeitherTheLogNorTheStoreTakesIsCountedOnce` and `TheNextRunCountsWhatACrashOrAStopTookFromMemory` have no successor. No test shows that flows which no disk took are counted after a restart.
- `AnEmptiedDiskIsNotHealthyWhile…` now checks only a flag. The store's own copying should cover waiting exports, but no test replaces disks in turn while they wait.
- `HarmedLog` and the damage at every byte are gone, though an upgrade still reads such logs. Fixed cases remain.
- `ASampleStandsForAllRequests` no longer checks that handshakes are left out of the count. Requests behind TLS lose their latency, on purpose.
- `CountsThatAreTooFewAddUpToARate` expects "?" in place of "at least ~0.46", so it no longer checks a partial sum.

## As strict, given the intended change

- **False claims.** Pairing now demands exactly 0 where it allowed 10% or expected failure. The tests of lending went with it.
- **The budget.** Tests of holds on SYNs went with those holds. Fault audits moved to the default sensor with the same limits. The rest's test moved whole.
- **Stored data.** Upgrades from the old logs, hung disks and finishing by a peer have tests. Accounting allows repeats only between pieces.
- **The archive.** Old backups keep their assertions, and two known issues became real tests.
- **The chart.** Fewer restarts are intended. Servers that may hold data are still refused removal.
- Instances, perimeters, redirects and bounds.

## What followed

The authors then restored the governor's rule with its test, the share of resealed records with its test, and the tests of losses after a restart and of damaged old logs. The unaltered demo has a floor, and the tutorial's slow case is a known issue.
The lower floor of waits stays, as does the test that checks only a flag. Another model read those repairs. It found that the test of losses covers only clean stops, and that the unaltered demo's floors are 0.65 and 0.60, where they were 0.70 and 0.65. At its advice, `ProvesAChainWithItsGains` checks all but the width under stalls too.
Nobody read the last two changes: that one, and `ACorrectedEntryIsProvedAgain`'s [hosts that don't stall](bugs/resting-hosts-retest-removed-true-edges.md).
