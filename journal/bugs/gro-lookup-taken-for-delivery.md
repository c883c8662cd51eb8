# With GRO, dropped datagrams counted as delivered

State: fixed

**Found by** reading the kernel, during [an earlier fix](dropped-datagrams-counted-as-calls.md).

**How it showed.** A stranger sent 20 datagrams, 1 ms apart, to a host that had GRO on and a socket with `UDP_GRO`. The firewall dropped them all, and the agent reported a delivery.

**Cause.** A socket lookup within 10 ms of a datagram was taken for its delivery. GRO makes one for the next datagram, ahead of the firewall.

**Fix.** The program on the firewall's drops ends the dropped datagram's 10 ms.

**What is left.** A dropped datagram for a redirected port may still count if it comes in one batch with its sender's datagram for a closed port. That was not tried.

**Cost.** One more table lookup for each dropped datagram.

**Test.** `DatagramTest.GrosLookupForTheNextIsNoDeliveryOfADroppedOne`, which was seen to fail before the fix.
