# The rules guessed wrongly whether a call to a shared address had been translated

State: fixed

**Found by** an independent tester of the fixes to perimeters (a model), on real nftables, in two cases. The first came with [the tag](fast-datagrams-to-a-shared-address.md).

**How it showed.** With two perimeters on a host, the one loaded last dropped the other's admitted call, which the host only routed. And a stranger got in at a shared address that was led to another shared address.

**Cause.** A tagged packet counted as untranslated if its destination was among the table's own shared addresses. The first table to see the tag judged the packet, whichever had set it.

**Fix.** The table that tags a call notes what was dialed, and takes the tag off if the call is the same after NAT. All tables do that before any judges what is still tagged.
A tag for each perimeter would have needed a hash of its name, and would not have mended the second case.

**Tests.** `test_a_second_perimeter_changes_no_verdict_at_a_shared_address` and `test_a_shared_address_that_is_led_to_another_is_guarded`.

**Cost.** One more set. If over 65,535 pairs of an unadmitted client and a shared socket pass through a host in about a second, further ones are refused there.
