# A collector took a peer that names no kernel for one that had not answered

State: fixed

**Found by** our own run of `ripplemesh faults --upgrade-from` with 0.2.0. The first upgraded collector said that no other machine could store a second copy, and never became healthy.

**Cause.** A regression of the fix that counts machines. It dropped the flag for "has answered" and tested for a known kernel instead. 0.2.0 names none.

**Fix.** The flag is back. Such a peer is placed by the config alone, as in 0.3.0.

With the fix, that run upgraded every node and kept all records and versions. It had two breaches of other promises, both in a cut of the detectors while those and the controllers still ran 0.2.0.

**Test.** `Machines.APeerThatNamesNoKernelIsPlacedByTheConfigOnceItAnswers`.
