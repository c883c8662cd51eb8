# A node exits when its clock is set back by over 2 seconds

State: fixed

**Found by** the trials on real machines, in which nodes whose clock had gone back never connected again. Exiting, to be restarted by systemd, was the remedy from then.

**Cause.** Debian 12's gRPC sleeps through Abseil 20220623, which turns every timeout into a time of day and waits for that. After a step back, gRPC's timer threads oversleep by the size of the step,
so deadlines and reconnections stop.

**Fix.** gRPC makes its timed waits through two public functions, `gpr_cv_wait` and `absl::CondVar::WaitWithTimeout`. The program defines both, to list the wait and pass it on. Four times a second a node wakes
any wait that is overdue by the steady clock. Both allow spurious wake-ups, and gRPC then works out its timeout again. The node no longer exits.

| rejected | why |
| --- | --- |
| Wake the timer threads through gRPC | No public call wakes either. A new timer wakes one only if it is the earliest, and the overdue one is earlier |
| Replace Abseil's wait, which is a weak symbol | It means writing its per-thread semaphore again, against one version's private layout, under every lock in gRPC |
| A newer gRPC of our own build | It would lose Debian's security updates |

**Test.** `ClockStepDeathTest.ANodeOutlivesAStepBackOfItsClockAndReconnects`. The process's time of day runs an hour ahead of the kernel's and then returns, which leaves sleepers as a step does.
It hangs without the waking. The kernel's own clock was not stepped.

**Cost.** Each of gRPC's timed waits takes a lock twice. After a step, timers are up to 0.25 s late once.
