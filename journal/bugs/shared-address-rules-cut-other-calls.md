# The rules for a shared address cut its callers' other calls
State: fixed

**Found by** an independent tester of perimeters (a model), on real processes. It came with [the guard for translated shared addresses](rules-guard-only-listed-addresses.md).

**How it showed.** A client called a shared address 200 times a second, and about 2% of its calls to another service on the translating host were refused.

**Cause.** The caller was noted for a second by its address and port, and stopped after NAT by those alone. Linux uses one source port for several destinations.

**Fix.** The packet is tagged, and the note names the translated destination. A first fix, in which any other call from that port deleted the note, [lost datagrams](fast-datagrams-to-a-shared-address.md).

**What didn't work.** One set with both ends and the CPU loads, but nft 1.0.6 can't list a key of six parts in a form that loads again. TCP's sequence number would name the packet, but UDP has nothing like it.

**Test.** `test_a_call_to_a_shared_address_spoils_no_other_from_the_same_port`, on real nftables.
