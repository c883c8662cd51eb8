# A refused call to a shared address cut the client's other calls to the same backend

State: partly fixed

**Found by** an independent tester of the fixes to perimeters (a model), on real nftables. It came with [the tag](fast-datagrams-to-a-shared-address.md).

**How it showed.** A host led two shared addresses to one port of a proxy, and only one was guarded. After a client had tried that one, its calls to the other timed out for 6 s. The dry run showed no cut.

**Cause.** IPv4 forwarding resets the tag, so the rules noted the translated call, and dropped whatever fitted the note. It doesn't say which address was dialed.

**Fix.** A packet that fits a note, but has no tag after the translation, dialed something else. It gets a packet mark while it is routed, then a tag of its own, and is spared. Only packets that fit a note are touched, and if another firewall
replaces the mark or the tag, the packet is dropped, so no stranger gets in by that.

| rejected | why |
| --- | --- |
| Tag the refused packet in its IPv4 header's reserved flag | We built it. The kernel that we test on refuses that write |
| Add the source port to the note | One UDP socket calls both, TCP reuses ports, and one stranger could fill the set |
| Delete the note | That [lost datagrams](fast-datagrams-to-a-shared-address.md) |
| Add bits to a mark that is already there | A routing rule for that mark would miss, and send the packet another way |

**Still open.** A packet that another firewall has marked or reclassified is cut as before. By reading, so is one that is being routed on another CPU in the microseconds in which the note is first made.

**Tests.** `test_a_refused_call_spoils_none_that_is_led_to_the_same_backend`. `test_a_refused_call_spoils_no_marked_one_to_the_same_backend` is expected to fail.

**Cost.** With a shared address, four more short base chains, and a set lookup for each arriving datagram or new connection; not measured.
