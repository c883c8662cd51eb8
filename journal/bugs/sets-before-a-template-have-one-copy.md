# Exports that waited for their template had one copy

State: fixed

**Found by** a tester (a model), with real processes.

**How it showed.** A new collector got 200 connections between two templates, and lost its disk five seconds later. None was listed when the template came.

**Cause.** Only decoded flows went to a peer. Waiting sets were in a file on the collector's own disk.

**Fix.** A set that begins to wait goes into a note in the same round, and a later note says when it has stopped. The next run reads an hour of notes, on whatever disk. Sets in a file of 0.6.0 get their copy as the upgraded collector starts.

**What failed on paper.** Among the rows, the sets would be thinned after 15 minutes, though they may wait for an hour.

**Cost.** Notes last for the whole retention. So copies get 64 MiB and then 32 KiB a second, which is 2.8 GB a day at most. Beyond that, a set has one copy until its turn comes. Sets that came over TCP get none, since no other connection can bring their template.

**Test.** `Crashing.ASetThatWaitsForItsTemplateOutlastsTheDiskAndIsReadOnce`, `ASetFromTheFileOfAnEarlierReleaseGetsItsSecondCopy` and `AnExporterThatNeverSendsItsTemplateFillsNoDisk`.
