# A process that has used gRPC can crash in its exit handlers

State: fixed

**Found by** a trial under systemd, as one double free, and again by the system test of flows, which passed and then crashed as it exited, at a load of 140.

**Cause.** Not established. gRPC shuts down on a thread of its own after its last object goes, and may then meet the destructors of static objects.

**What was tried.** The log was the first suspect, but it is never destroyed. Eight runs of that test under gdb, and 1,200 runs of a small client and server, six at a time on two cores, all exited cleanly.
A guard that waited for gRPC's shutdown upset the leak checker, and was taken back.

**Fix.** The two programs that use gRPC end with `quick_exit`, which runs no exit handlers, and nothing in them calls `exit`. So do the system tests that use the common `main`. The race itself was never caused at will,
and a unit test still ends in the usual way, for the leak checker's sake.

**Test.** `exit_system` has the loader tell whether its exit handler ran: after a command that succeeds, one that fails, and a controller that is stopped while it dials etcd. It sees the handler run in `ripplemesh-process`, which has no gRPC.
