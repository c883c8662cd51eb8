# One collector's short message retention won over two that kept messages for a day

State: fixed

**Found by** a tester (a model).

**How it showed.** With settings of 1,440, 1,440 and 1 minutes, a query gave rounded starts after 90 s. After the first two machines were replaced in turn, the exact ones were gone.

**Cause.** Either form of a batch counts as a copy, so we thought that collectors need not agree on when to thin. But thinning deletes, and it lacked the vote that retention has.

**Fix.** Collectors tell each other the setting, and save what they heard. Each keeps messages for its own time, and for the longest that two machines are set to. A peer that has never said counts as keeping them for ever. A listing says how far each collector has thinned, and readers ask the others first.

A review also found that an error in one log ended the whole step, so that no later log was thinned. The step now goes on.

**Left as it is.** A late batch puts its log off, and a disk that has lost the file `thinned` keeps its earlier logs whole. Both cost only room.

**Cost.** A collector thins nothing until one peer on another machine is upgraded too.

**Tests.** `MessageRetention.IsTheLongestThatTwoMachinesAreSetToAndNeverUnderItsOwn`, `ThinnedSite.ReadersTakeTheCopyThatIsWhole` and `Thinning.GoesOnPastALogThatFails`.
