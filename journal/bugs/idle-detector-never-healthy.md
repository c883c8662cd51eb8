# A detector that had lost its hosts stayed unhealthy

State: fixed

**Found by** an independent tester of the core's fixes (a model). A detector was cut from the collectors for 12 s, and its hosts moved to another. A minute after the cut it still answered 503, "no collector answers".

**Cause.** A regression from making a detector report records that it can't read. The problem was cleared only at the end of a pass, and a detector with no hosts makes none.

**Fix.** Having no hosts clears the problem and the lag.

**Test.** `Detecting.ADetectorThatHasLostItsHostsKeepsNoProblemOfTheirs`.
