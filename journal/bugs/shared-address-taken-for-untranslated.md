# The rules guessed wrongly whether a call to a shared address had been translated

State: fixed

**Found by** an independent tester of the fixes to perimeters (a model), on real nftables, in two cases. The first came with [the tag](fast-datagrams-to-a-shared-address.md).

**How it showed.** With two perimeters on a host, the one loaded last dropped the other's admitted call, which the host only routed. And a stranger got in at a shared address that was led to another shared address.

**Cause.** A tagged packet counted as untranslated if its destination was among the table's own shared addresses. The first table to see the tag judged the packet, whichever had set it.

**Fix.** Each table has a tag for each of its shared sockets, so a packet tells what was dialed, and no table touches another's. The tags start at a hash of the table's name.
A first fix noted the dialed call in a set, which [could fill](refused-call-cuts-calls-to-its-backend.md).

**Tests.** `test_a_second_perimeter_changes_no_verdict_at_a_shared_address` and `test_a_shared_address_that_is_led_to_another_is_guarded`.

**Cost.** A rule for each shared socket, which only calls that no service admits go through.
