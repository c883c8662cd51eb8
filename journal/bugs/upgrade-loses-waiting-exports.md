# The upgrade steps lost a collector's waiting exports

State: fixed, as far as it can be

**Found by** an independent tester (a model). The case was rebuilt from the finder's summary, on real processes.

**How it showed.** With `delay_seconds: 10` and one collector taking exports, 500 of 650 connections were stored after an upgrade from 0.3.0.

**Cause.** 0.3.0 keeps exports [only in memory](exports-wait-in-memory.md) until their span is sealed. The steps didn't say so.

**Fix.** They now say to export to two collectors, and how long to wait before stopping each. With both, and 30 s between the stops, all 650 were stored.

**Why no fix is possible with one collector.** 0.3.0 has those records only in memory, gives them to nobody before their seal, and drops them when it stops. The new program can start on that folder and port only afterwards, and an exporter sends nothing twice. So nothing that it can read has them. An upgrade from 0.3.1 or later finds them on disk.

**Test.** None in the repository, since it needs 0.3.0's programs.
