# Each fault left collectors with more connections

State: partly fixed

**Found by** the agent (a model), in [the run at ten times the usual size](../full-size.md). Each collector grew from 0.5 to 2.1 GB in four minutes.

**Where the memory is.** We sent 833 hosts' records, 40 MB a second, to three collectors that were short of CPU. Each went from 90 MiB to about 600, and had 300 to 480 afterwards. Most of what was in use had the sizes of gRPC's and TLS's buffers: about 100 KiB for an idle connection, and more for one that had carried bursts. The index of reply trials had 12 MB for each of its three spans.

**Cause.** An agent connects to the next collector whenever its own is slow, refuses or has no plan, and it never hung up. So each collector came nearer to having a connection from every agent of its site: 5,000 at that size, where its share was 417.

**Fix.** While all is well, an agent hangs up every 8 s on all but its collector, the next one and its first choice. A collector that slows its agents down, as over 512 MiB wait for the disks, now says so in `status`. [malloc keeps less](detector-memory-grows.md), too.

We killed all 12 collectors of 300 simulated agents once. These are a collector's mean open files:

| | before | 14 s after | 28 s | 42 s |
| --- | --- | --- | --- | --- |
| without the fix | 103 | 205 | 218 | 218 |
| with it | 101 | 172 | 142 | 114 |

Resident memory went from 20 to 37 MiB without it, and from 18 to 32 with it. So the connections go, but little of their room had gone back to the system by then.

**Not shown.** The large run needs many machines, and was not repeated. We don't know how much of its growth this explains.

**Tests.** `UplinkTest.HangsUpOnTheCollectorsThatItHasPassedThrough` and `Overload.ABacklogSlowsAnAgentDownAndRefusesNothing`. Both failed before the fix.

**Cost.** An agent that must go past the next collector needs a handshake each time.
