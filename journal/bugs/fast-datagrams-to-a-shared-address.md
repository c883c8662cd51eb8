# The rules dropped fast one-way datagrams to a translated shared address

State: fixed

**Found by** an independent tester of the fixes to perimeters (a model).

**How it showed.** A host translates and masquerades a shared UDP address. A client with no agent sent from one socket, in turn, to that address and to another port of the host. At 200 rounds a second nothing was lost,
and at 5,000 over a quarter. The dry run showed no cut.

**Cause.** [The guard for such addresses](rules-guard-only-listed-addresses.md) used a set to say something about one packet: it noted the caller ahead of NAT, and [any other call deleted the note](shared-address-rules-cut-other-calls.md).
Deleted elements stay until the kernel collects them, so adding the same key again came to fail, and the packet was refused.

**Fix.** The packet itself carries a tag past the translation, in its priority. If it has then come to this host, it is refused. If it goes on, the translated packet is noted, and dropped only if it leaves with its own source.
Nothing deletes that note, which at first [also fitted other calls](refused-call-cuts-calls-to-its-backend.md). One of the two sets has gone, with the CPU and the source port in the key, and so has the gap for packets that another firewall queues.

**Rejected.** `ct original` is simpler, but turns connection tracking on for every host of the perimeter, and a full table drops a busy host's calls. The tag alone won't do, since IPv4 forwarding resets the priority.

**Test.** `test_a_socket_that_alternates_with_a_shared_address_loses_no_datagram`, on real nftables. The old rules lost the 213th.

**Cost.** Arriving packets need one comparison in place of two set operations.
