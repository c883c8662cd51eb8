# The upgrade steps lost a collector's waiting exports

State: partly fixed

**Found by** an independent tester (a model). The case was rebuilt from the finder's summary, on real processes.

**How it showed.** With `delay_seconds: 10` and one collector taking exports, 500 of 650 connections were stored after an upgrade from 0.3.0.

**Cause.** 0.3.0 keeps exports [only in memory](exports-wait-in-memory.md) until their span is sealed. The steps didn't say so.

**Fix.** They now say to export to two collectors, and how long to wait before stopping each. With both, and 30 s between the stops, all 650 were stored.

**Still open.** With one collector they are lost. The loss happens in the released program, and an exporter sends nothing twice, so no change to this one can help.

**Test.** None in the repository, since it needs 0.3.0's programs.
