# One failed read of `head` destroyed a lone controller's map

State: fixed

**Found by** an independent tester of the servers' storage (a model), on 0.4.0. After one EIO at its start, the controller said that the map was lost. The runbook's `pause` then overwrote the intact file.

**Cause.** The archive's disk turned every error into a missing file, in `Read`, `Has` and `List`. A test even pinned the last of these, as a listing that "is only shorter".

**Fix.** All three throw `Unreadable`. Any role that throws it reports itself and is started again each second. A blob that can't be read comes from another replica, and is never given up as lost. The old test now asks for the error.

A failed sync needs no lasting refusal here, since each write makes a new file and so never syncs the same pages twice.

**Cost.** A controller whose `head` stays unreadable takes no part until its disk is replaced.

**Test.** `LocalReplica.DoesNotStartEmptyIfItsRecordCannotBeRead` and `Archive.ABlobThatCannotBeReadIsNotLostAndComesFromAnotherReplica`.
