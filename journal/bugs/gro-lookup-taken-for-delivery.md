# With GRO, dropped datagrams counted as delivered

State: fixed

**Found by** reading the kernel, during [an earlier fix](dropped-datagrams-counted-as-calls.md).

**How it showed.** A stranger sent 20 datagrams, 1 ms apart, to a host that had GRO on and a socket with `UDP_GRO`. The firewall dropped them all, and the agent reported a delivery.

**Cause.** A socket lookup within 10 ms of a datagram was taken for its delivery. GRO makes one for the next datagram, ahead of the firewall.

**Fix.** The program on the firewall's drops ends the dropped datagram's 10 ms.

**In a batch** the bug stayed at first. A sender's datagram for a closed port came in one batch with one for a redirected port, which the firewall dropped. The agent remembers only each sender's latest, so the first one's lookup passed for the second's delivery.
A delivery that follows the sender's datagram to another socket is now only presumed, and a drop takes it back.

**Limit.** By reading, a batch from one socket to several redirected ports still shows only its last datagram.

**Cost.** One more table lookup for each dropped datagram.

**Test.** `DatagramTest.GrosLookupForTheNextIsNoDeliveryOfADroppedOne` and `TheLookupOfAnotherInItsBatchIsNoDeliveryOfADroppedOne`. Each was seen to fail before its fix. The second makes its batch by holding back an ARP reply.
