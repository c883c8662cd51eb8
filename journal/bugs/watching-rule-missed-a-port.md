# A rule that only watches missed a program's quiet port

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** One rule watched port 50051, and a later one allowed holds everywhere. A program with that port and 8080 was held for its first minute, and for good if nobody called 50051.

**Cause.** Only exemptions went by all the ports that a program listens on. Other rules saw those that had become its service's.

**Fix.** Every rule that sets a limit goes by all of them.

The first fix left out `ignore`, and a `longest_request` in a rule that allows holds, as an independent tester of it (a model) found. `AdoptionRules.OtherLimitsFitByAnIdlePortTooButNothingIsAllowedByOne` has those.

**Cost.** Such a rule's name and labels now reach those programs too.

**Test.** `Adopting.ARuleWatchesAProgramByAPortThatNobodyCalls`, which was seen to fail.
