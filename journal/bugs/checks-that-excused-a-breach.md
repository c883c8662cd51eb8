# The checks excused crashes, older versions and uncounted overruns

State: partly fixed

**Found by** a reading of the checker and the tests against the promises (a model).

**How it showed.** A node that crashed was only counted. `went_back` was reported and never asserted. A stall excused a long hold whether or not the system had counted it. The fault test passed with no hold and no edge,
and the run test skipped `verify` if any read had gone unanswered.

**Cause.** Each allowance was made for a starved test machine, or for gRPC's crash, and outlived its reason.

**Fix.** A crash is a breach. `ripplemesh run` fails if a version went back. A hold over 5 ms must appear in the status, and the verdict gives the longest. The two tests assert what they skipped.
Making the client refuse older lists of versions had just blinded the watcher, which relied on seeing them, so the client counts what it refuses.

The stalls of different CPUs were added up, and now only one CPU's count. A reply held at its caller was charged to the caller alone, and is now a breach.

**Tests.** `WireAuditTest.OnlyTheStallsOfOneCpuAddUp`, `VerdictTest.FindsAReplyThatWasHeldAtItsCaller`, `VerdictTest.FindsANodeThatEndedByItself`, `VerdictTest.AStallExcusesOnlyAHoldThatTheStatusShows`.

**Which CPU.** A late wake-up on any one CPU still excused a hold. But any CPU that sends a packet must end an overdue hold, unless another is in the middle of moving the held one.
So if the capture shows such a packet, only a CPU counts that resumed just as the held one went on (`WireAuditTest.OnceTheHostHasSentAnotherPacketOnlyTheCpuThatHadTheHeldOneExcusesIt`).

**Left.** The capture shows no CPUs. A stall while a packet is put into the line looks the same as a late timer that nothing rescued, so both are excused. On a host that sends nothing meanwhile, any CPU's stall counts,
though the watchdog's CPU may have been free. `DelayLineTest` checks both rescues by themselves.
