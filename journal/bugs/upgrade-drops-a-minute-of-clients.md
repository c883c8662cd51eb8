# The upgrade from 0.3.0 dropped up to a minute of each host's clients

State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** Of 133 clients that each called once during an upgrade, 53 never reached the map.

**Cause.** A detector of 0.3.0 tells of clients once a minute, and takes the rest with it when it stops. The new one went on after the last span that had been reported.

**Fix.** A detector that takes over a host reads its last minute again for who called, like [late records](records-behind-the-cursor.md).

**Test.** `Detecting.ANewDetectorReadsOnceAllThatHasLatelyComeBehindItsPosition`.

**Cost.** 12 more spans are read whenever a host moves.
