# A busy host lost the names of its programs

State: fixed

**Found by** a tester (a model), who saw it once on real processes.

**How it showed.** At 9,000 connections a second, `shop` and the exempt `ledger` became `edge-8000` and `edge-8001` for about 15 s.

**Cause.** The survey kept the last 256 KiB of batches. A span names each owner only once, so later flows pushed the owners out. A nameless program then fitted the rule that allows its host, and not the one that watches its unit.

**Fix.** A batch that is pushed out leaves its owners behind. A nameless program at a port that a known one has had is only watched, whatever the rules allow.

**Cost.** The agent copies one table out of each such batch. After a host's sensor is changed to one that knows no owners, its programs need `ripplemap budget`.

**Test.** `SurveyBatches.ABusyHostsFlowsPushNoOwnerOut` and `Adopting.AProgramWhoseOwnerIsNoLongerKnownIsNotHeld`. The tester's load was not run again.
