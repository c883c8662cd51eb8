# Clearing tc filters stranded held packets

State: partly fixed

**Found by** an independent tester of the agent (a model), who ran `tc qdisc del dev X clsact` on every interface under load. Up to four requests were lost and came 1.8 s late, and the agent held nothing more until it was restarted.

**Cause.** The delay line's programs were filters, attached once. Without the one at its exit, packets ran out into a veth that leads nowhere, and the agent took five missed probes to notice.

**Fix.**

- The first primer of a hold passes the lane at once, on the same CPU. The exit's program notes it, and a packet enters only if that note is there. So the kernel checks the line before each hold, whatever the process is doing.
- From Linux 6.6 the line's programs are attached by tcx, which `tc` doesn't touch.
- The agent puts back any that are missing at each span's end.

**A wrong step.** With tcx, every held packet was at first delivered twice, and the traffic tests showed 12 resent segments for 12 holds. A tcx hook takes `TC_ACT_STOLEN` to mean "go on". The programs end a packet by redirecting it to no device,
which works in both kinds of hook and counts no drop.

**Test.** `PacketTest.ALineWithoutItsExitTakesNoPacketAndIsMended`. The tester's case loses nothing, and the agent goes on marking.

**What remains.** Packets that are in the line at the very moment when its devices or queues are deleted are lost, as on any interface. Before Linux 6.6 that is so for its filters too.
TCP sends them again, and each counts as an overrun. `KnownIssue.AHeldDatagramIsLostIfItsQueueIsDeleted` is expected to fail.

**What failed.** We moved the lanes into another network namespace, where no tool on the host would see them. All 54 holds then failed, since a program can send a packet only to a device of its own namespace.
A spare copy would have to wait in another queue, which can be deleted as well, or in a map, for which the agent would have to read the payload.
