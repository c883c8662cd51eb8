# An overloaded collector dropped most exports, and said that all was well
State: fixed

**Found by** an independent tester (a model), who let a collector run for 10 ms in each 100 under 2 million records a second.

**How it showed.** A minute after the first drop the kernel had dropped 62 million records. No counter had moved, `/healthz` said `ok`, and the collector had taken 2.8 GB.

**Cause.** The thread that was overloaded also reported the overload, once in each round. A round took the whole queue, of up to 1 GiB, which was sized to ride out a stalled disk.

**Fix.** A thread that does nothing else reads the sockets' drops each second, and makes the collector unhealthy for 30 s after any overflow. Decoding [no longer waits for a disk](../exports-are-stored-first.md), so its queue has 64 MiB.
Pairing is no longer on that path either: if only that lacks CPU, nothing is dropped, and `status` says that queries get the records late.
In the tester's script, `/healthz` named the overload at the first look after the kernel's first drop.

**Test.** `Exporting.AnOverloadIsShownWhileItLasts`.
