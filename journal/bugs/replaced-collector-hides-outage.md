# A collector on an empty disk showed no gap for the exports that it had missed

State: fixed

**Found by** an independent tester of the records (a model).

**How it showed.** A collector was stopped, and started 20 s later on an empty disk. 1,040 records were lost. `status` counted 213, which the stop had in fact stored. After a power cut of the whole site it counted nothing.

**Cause.** The sequence numbers went with the disk, and an empty folder passed for a first start. Its peers recalled only a count of waiting records, from before the stop and in memory.

**Fix.** A collector that takes exports shows a gap whenever its peers show that it began on an empty or old disk. The count now has only records that had no copy.

**Cost.** A collector that is added to a running site shows such a gap too, for ten minutes.

**Tests.** `Outage.ALostDiskLeavesOneGap` and `Restoring.AnEmptiedDiskIsNotHealthyWhileItsExportsMayWaitOnOneOther`.
