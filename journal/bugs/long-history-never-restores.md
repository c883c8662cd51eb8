# A long history could never be restored

State: fixed

**Found by** a reading of the code (a model), and repeated on real processes with 50 versions on a disk that took 0.5 s for each: `restore` ended with "Deadline Exceeded".

**Cause.** The controller read every release up to four times, within one call that had 20 s. On a live cluster there was a second limit: the head had to stand still meanwhile, and each of five attempts read all again.

**Fix.** A restore reads each chain once, and a later attempt reads only the new releases. The command waits for as long as the controller shows signs of life. The same case takes 26 s.

**Test.** `Recovery.ARestoreEndsThoughTheHeadMovesWhileItReadsTheHistory`. The deadline has no test in the suite, as one would take over 20 s.

**Cost.** If the controller's disk hangs in the middle of a restore, the command waits until it is interrupted.
