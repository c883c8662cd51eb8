# The kernel's tick was taken for a timer of the process
State: fixed

**Found by** `old_kernel_system`, in which only 7 of 20 replies released their requests on a loaded host.

**Cause.** A timerfd that repeats is set again by each read, so the hook took any timer that started during a `read` for the process's own. But the tick may interrupt a read, and then sets itself again. The linker saw a timer 4 ms ahead, and refused the witness.
That cost only recall: a cell of the lab had 0 to 6 such timers, in about 75 requests. Under emulation a read is slow, and the tick hit it far more often.

**Fix.** A timer that starts while a socket is read is passed over. No test forces a tick into a read.

**The test was wrong too.** The linker takes an arrival and a wake-up for one event if they are within 0.3 ms, which an emulated machine often misses. Its clock now counts instructions, so the host's load can't change the result, and 18 replies of 20 must be released in place of 10.

| Released, of 20, on a crowded host | By real time | By instructions |
| --- | --- | --- |
| Before the fix | 15 and 16. Six of the nine refusals had a false timer | 20 |
| After it | 18 and 18, with no false timer | 20 |

The test takes about 20 s longer.
