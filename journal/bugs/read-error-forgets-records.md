# A passing read error made a collector forget records

State: fixed

**Found by** an independent tester of the servers' storage (a model), on 0.4.0. While a peer was refilled, the other collector's reads gave EIO for three seconds. All 388 acknowledged records were gone for good, and both collectors were healthy.

**Cause.** A failed read took the path of a wrong checksum: the batch left the index, and the index was saved as covering the whole log. The restorer skipped the batch and called its pass finished. The scan of a log, the listing of the folder and the loading of small files made the same mistake.

**Fix.** A failed read has its own type, `Unreadable`. A segment keeps the stretches that it could not read, tries them again, and saves an index that vouches only for the log before the first of them. The index's format is unchanged. The restorer compares everything again when its own store has changed, and finishes no pass while something is unread and a peer may lack copies.

**What lost.** Keeping the batch listed is simpler, but then nobody copies a batch that lies on a truly bad sector. Finishing no pass at all while anything is unread would let one torn sector keep a whole site from catching up for a day.

**Cost.** A sector that stays bad, in a part of a log that no index describes, keeps its collector unhealthy until that minute expires.

**Test.** `BatchStoreTest.NoSavedIndexForgetsWhatCouldNotBeRead`, `BatchStoreTest.NothingConfirmedIsLostWhicheverCallsToTheDiskFail`, which fails each call in turn, and `Restoring.ARefillWaitsForBatchesWhoseReadsFailAndThenGetsThem`.
