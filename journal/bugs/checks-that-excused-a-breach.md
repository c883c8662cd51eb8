# The checks excused crashes, older versions and uncounted overruns

State: fixed

Every hold over 5 ms is now a breach, the status must count it for its own host, and that host must rest: see [one assumption](../one-assumption.md). Stalls decide only between the exit codes 1 and 3. Tests: `VerdictTest.NoStallExcusesALongHold`, `OverrunCountTest.*`.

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

**Every CPU that could end it.** While the agent runs and has a second CPU, its thread must end an overdue hold. So the fault checker now wants two CPUs stalled at once.
One is enough only if its stall may have begun as the packet went in, or once the capture shows that the timer has fired. That thread now has real-time priority, since a busy CPU is no excuse.
Tests: `StalledDespiteWatchdogTest.*` and `VerdictTest.AStallExcusesNothingThatARunningAgentCouldHaveEndedFromAnotherCpu`.

**Counted.** The status names a host for good after its first overrun, which excused all its later ones. Now the status's count must rise for each.

An independent tester of the agent (a model) then edited a real run's history to have three overruns, of which the status counted one, and the checker passed it. The count falls while a site's collectors are out of reach, and each return was taken for a rise.
Now only a new peak counts, and only for one hold that began before it (`OverrunCountTest.*`). So a run would also fail if all of a site's collectors lost a count for good, and a later overrun only made up for it.

**Six delays, two counted.** Three runs of an independent checker (by a model) had six requests delayed by over 5 ms, all in stalls. We matched them with the agents' logs and records.

| delay | finding |
| --- | --- |
| 6.2 and 5.7 ms | Holds, and counted |
| 10.3 ms, of a SYN | No hold: its record has no trial |
| 5.9 ms, of a reply | No hold: its connection has no trial on a reply |
| 5.6 ms, of a reply | A hold of 2.75 ms, whose CPU stalled 0.1 ms after it began. The agent logged no overrun, so by its clock the packet was back on its way within 5 ms. The rest probably passed in that CPU's queue for the lab's wire |
| 5.9 ms, of a reply | Unknown, since its records were not kept. Its CPU had stalled before the reply was stamped, and the agent logged no overrun |

So the agent counts until it gives a packet back to the kernel, and can't see a stall after that.

**One failure of `faults_system` is not traced.** On a crowded machine, one hold took 5.9 ms on the wire during a stall, and the status never counted it. The test deleted its history. Six more runs, some beside real-time threads that took every CPU for 4 ms at a time, had no hold over 5 ms.
A build that counted every hold as an overrun showed all 496 of its holds in the status, under the same faults. So counts are not lost on their way there.
We suspect a stall after the agent's last look: on loopback, the capture sees a packet again only after the CPU's queue. That is a guess, so the check is unchanged.

**The timer's CPU.** A capture shows no CPUs, so any two counted. Now a second socket's filter tells which CPU put each hold in the line, and that must be one of the two (`StalledDespiteWatchdogTest.NoStallsCountWhileTheCpuOfItsTimerRuns`). In two runs on three CPUs it was known for all 3,296 holds. The same CPU released all but four, which took under 3 ms.

**Left.** The second CPU may be any, since the agent's thread sends nothing while it is stalled, and the checker takes nothing on the agent's word (`KnownIssue.StallsOfItsOwnCpuAndAnyOtherExplainAHold`). The status has one count for all hosts, so another host's later overrun can pay for an uncounted one, if the capture shows it as under 5.5 ms (`KnownIssueOfVerdicts.AnotherHostsOverrunPaysForAnUncountedOne`).
We looked at taking the thread's CPU from where the kernel last ran it. On 12 real agents it changed CPU about once in four wake-ups, so that doesn't tell on which one it waits. Tracing each migration would, and was not tried.
The probe dates a stall only to within 1 ms. `agent_bench audit` and the sum of one request's holds still accept a stall of one CPU.

**Another failure of `faults_system`.** In one full test run it kept every promise but proved no call. It had started among a dozen other tests, and had 104 held requests and a hold of 7 ms in a stall. Four runs on their own cores had 188 to 341, and proved 11 to 13 calls.
The likely cause is that agents hold little for 30 s after late timers, which covers the run's only calm time. The history was deleted, so that is not proved. The test now runs alone, with the same seed, workload, times and assertions.
Three runs on two cores each, with fewer faults, did not repeat it, and proved 13 to 15 calls. An independent reviewer (a model) accepted the change, but noted that the conditions are easier, and that lost evidence is not ruled out.

**One failure of `SharedMachine.WithoutTheOtherMachineNothingIsAcknowledgedAndTheStateSaysWhy`,** under the sanitizers. A collector names a peer as unreached only after a set time of silence, and the refusal came before that. The test now waits for both.
