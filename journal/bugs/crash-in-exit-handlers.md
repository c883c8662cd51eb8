# A process that has used gRPC can crash in its exit handlers

State: open

**Found by** a trial under systemd, as one double free, and again by the system test of flows, which passed and then crashed as it exited, at a load of 140.

**Cause.** Not established. gRPC shuts down on a thread of its own after its last object goes, and may then meet the destructors of static objects.

**What was tried.** The log was the first suspect, but it is never destroyed. Eight runs of that test under gdb, and 1,200 runs of a small client and server, six at a time on two cores, all exited cleanly.
A guard that waited for gRPC's shutdown upset the leak checker, and was taken back.

**What holds.** The programs and the system tests end with `quick_exit`, which runs no such handlers, so no operator meets it. No test shows it, since we can't cause it.
