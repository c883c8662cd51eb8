# After its fast clock was put right, a collector went on dropping every export

State: fixed

**Found by** a tester (a model), with real processes.

**How it showed.** The clock was two days fast for ten seconds. All later flows were dropped as over a day old. After a step of one hour, no span was complete for that hour.

**Cause.** The intake began a new run when the clock went back, but the assembler and the exporters kept their times. Each host's first open span stayed in the future. By reading there were two more faults. The new run's notes took the old clock's word for what was judged, so a crash lost its flows. And a slow clock dated its breaks in the past, so the spans whose flows it had dropped could be sealed as complete.

**Fix.** A step of over a minute, either way, ends a run as a stop does. The shelf keeps the two sides apart. The assembler judges what came before into incomplete spans, and begins afresh. A checkpoint counts only for the run that it was made in. The first message that agrees with a clock that was slow makes one more break. A forward step makes no record too old.

**What is left.** While a collector's clock is over 3 s slow, it drops flows as starting in the future, and counts them.

**Cost.** A collector that was frozen for over a minute seals its waiting spans as incomplete.

**Test.** `WrongClock.*`, with seven steps, and `Crashing.ACrashJustAfterTheClockIsPutRightLosesNothing`.
