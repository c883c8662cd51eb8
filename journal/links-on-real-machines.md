# The kernel's links on real machines

## The question

On 22 virtual machines, 0.4.0 proved [8 `depends` where the simulator proved 83](pulses-on-real-machines.md). A study on one machine blamed the agents' rests after stalls.
Since then a CPU is kept awake during holds, and the kernel's links have replaced the guess from timing. Do real machines now prove 80% of what the simulator does, with no more holds over 5 ms?

One machine can't answer that, since its hosts share one kernel, one set of timers and links with no jitter. We use the same mesh and the same 22 machines as then, so that the runs compare.
