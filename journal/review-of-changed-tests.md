# A review of the tests that the last fixes changed

A model that wrote none of them read each changed or deleted check. It ran nothing. Most were as strict as before, or stricter. These were weaker.

| check | what would pass | since |
| --- | --- | --- |
| The traffic tests' `ResendWatch` | A resend of a held reply, beside a stall of 0.25 ms. It doesn't ask whether the segment was held | Mended |
| The fault audits | Their load had a new real-time thread | Undone |
| `EveryRouteNeedsAToken…` | An unguarded POST on a path with a GET | Mended |
| `Depends.HasIntervalsThatHoldOnScenesAgainstThem` | Any width beside handshakes | It has a limit again, of 1.15 for 1.1 |
| The four old fuzzers | A crash that only a guided search reaches | Their limit of 10 s for an input is back. A guided search can fail by chance, so it runs only with `--explore` |
| `health` with a slow clock | A wrong `Mapper::LastHeard` | Mended by `Clients.AHostIsLastHeardAtItsSpansEndUntilItsLatenessIsUsual`, which fails if it gives the time of arrival |
| `RecoverFromALossWhileAnotherMemberCannotJoin` | A supervisor that doesn't report its etcd's end | Mended by `EtcdMembers.SayWhenTheirEtcdEndsAndRecoverFromALossMeanwhile`, which fails without that report |

It accepted the tutorial's move to the timed cores.

## A second reading of the changed tests

A model that wrote none of them read each changed or deleted check from `a33d7450` to `47f06846`. It ran nothing. It found these weaker than before.

| check | what would pass | smallest mend |
| --- | --- | --- |
| `StartsAndStopsTest` | A request that fails because the agent keeps the interface lock in any way but a wait for RCU, or has a kernel worker or a grandchild keep it. Where `children` or `wchan` in /proc tells nothing, every such wait is laid to others. No test shows that `LockWatch` ever blames a child | Excuse nothing unless a child that keeps the lock on purpose is blamed for it |
| `Overload.WhereEveryCollectorIsSlow…` | Fewer than two copies, in a try with a stall. A stall explains only more | Require at least two in each try |
| `EtcdMembers::ExpectOnEveryMember` | An answer after almost 20 s, since a try that begins late has another 10 s. A wrong value still fails | Require the answer within 10 s of the first try |
| The outside check's lost exports | Records lost by a process in a crash loop, if no later process told its counts | Charge them to that process, as before |
| `WaitsAndDependenciesUnderOlderRulesAreStale` | A state of 0.4.0, which has no `wait_rules`, whose edges stay fresh. It now tries only 1 | Try 0 as well |
| The flaw `batches-forgotten` | Any host's vanished records count as catching it. The check prints only six breaches, which may be why the host's name was missed | None needed if the same fault passes without the flaw |

These are looser for a stated reason, and it accepted them.

- A simulated pool may earn 42 to 48 holds a minute, for 44 to 52. That is a recorded cost of a fix to the budget, and the end that guards the budget is stricter.
- `ResendWatch` passes a resend with no stall if the kernel's tick was measured late enough. In every other case it asks for a longer stall than before.
- In an upgrade, the outside check no longer judges 0.4.0's holds on one client, verdicts on rules or blast radii.
- The schedule's test leaves out two kinds of fault that only drills have. It is as strict for the others, but no test in CI inflicts those two.
- The median width of gains beside handshakes may be 1.15, for 1.1.

These went with a deleted mechanism: the tests of proofs from flow records, of late closes, of retracted spans' edges, and of the two seconds after each new hook. `Depends.IsNeitherClaimedNorBoundedFromFlowRecords` now guards the first three. No test shows that the agent's first two seconds count from its last hook.

The rest are as strict or stricter. Among them are the outside check's four holds for a client, its quiet minute and its split faults, the tests of exported records, pods and full queues, and the expected failures that became plain tests. The demo's test and the pairing tests are as they were.

We then made the mends of the second to fifth rows. `LockWatch` now excuses nothing where /proc lacks those files, but still has no control, so `StartsAndStopsTest` stays weaker than it was.
