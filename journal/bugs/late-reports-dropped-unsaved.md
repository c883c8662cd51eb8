# A long outage of etcd lost the calls that had been read out of turn

State: fixed

**Found by** an independent tester of the core (a model), on real processes. It was never released.

**How it showed.** A host had moved to another site, so its records were read out of turn. etcd was then down for 17 minutes. A call from the outage's first minute was stored, and never reached the map.

**Cause.** No position tells that such a report is saved, so the detector kept it for 15 minutes after the leader had taken it. That assumed that a leader which takes reports also saves them.

**Fix.** Only time in which the saved positions of the detector's hosts move counts towards the 15 minutes. A leader without etcd also [takes no reports now](deposed-leader-keeps-detectors.md), but one can fail to save for other reasons.

[A later fix](late-reports-pile-up.md) tells from the positions that a report is saved.

**Test.** `LateReports.AreKeptForAsLongAsTheirLeaderSavesNothing`.

**Cost.** A detector none of whose hosts reports in turn keeps its late reports, a few KiB each, until one does.
