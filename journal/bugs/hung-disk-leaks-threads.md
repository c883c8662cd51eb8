# A hung disk and a new leader leaked threads, and plans lapsed

State: fixed

**Found by** reading, and shown by an independent tester of the core (a model). With one collector's disk frozen, a change of leader made it gain 90 to 97 threads a minute, and agents of the sound collectors lost their plans 5 to 12 times a minute.

**Cause.** The first push of a new term saves the fencing number under a lock. Every later push waited behind it, and the leader waited a second for each.

**Fix.** While that save is under way, other pushes fail at once. Saving in the background would have let a deposed leader back in after a crash. A store that is known to hang refuses listings at once for the same reason.

**Test.** `PlanBoard.NoCallWaitsBehindOneThatIsStuckOnTheDisk`. The tester's case gives 0 lapses and 0 threads.

**Cost.** That collector relays no plans until its disk answers.
