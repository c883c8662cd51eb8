# Watching containers, and following NAT

0.2.0 skipped forwarded packets, so a service in a container was invisible on its own host.

## Where to watch

| place | what a study of it found | verdict |
| --- | --- | --- |
| the uplink | Addresses are the real ones, but the socket and cgroup are gone. Calls between containers never get there | no |
| inside the container's namespace | not tried: it needs `CAP_SYS_ADMIN` | no |
| the host's end of the veth | The packet still has its socket, and the sender is still the running task | chosen |

So the programs no longer think in ingress and egress. A packet *leaves* one socket and *arrives* at another, and each hook stands for one of those
ends, both, or neither (`bpf/passage.h`). That is what makes a packet count once on each end, however many interfaces it crosses. The same two programs serve all interfaces
and look the kind up in a map, so that a killed agent's successor still has only two to find.

A host that is itself a container has a veth as its uplink. Taking that for a container would record other hosts' calls as this one's. So
a container's veth must have no address and not be the way out, and the host must forward for it or share a bridge to a network card with it.

## Learning the translation

At the veth, a call to a cluster IP has not been translated yet, and a request for a published port already has.

| option | verdict |
| --- | --- |
| read the NAT rules | Three languages (iptables, nftables, IPVS), and a random choice of server can't be read from them |
| ask the connection tracker over netlink | A round trip for each connection, and it loads a module on hosts that had none |
| `bpf_skb_ct_lookup` | It needs Linux 6.0, and a module's BTF, which takes `CAP_SYS_ADMIN` to open |
| **read the tracker's entry off the packet, at any egress hook** | chosen. The entry has both tuples |

None of the losers was built. The kernel only notes the two tuples, and the process renames events, so flows stay keyed by what is on the wire and
hosts without containers pay nothing for it. A published port is unknown until its first client comes. Until then the container's owner has no service, which is safe.

Docker's proxy listens on the published port while NAT takes the traffic, so finding a socket doesn't show that a packet is for the host. Such events are dropped
by their translation, and the published port is replaced in the kernel's plan, so that nothing earns budget twice. A container's address soon goes to
another, so an alias lasts only as long as the veth through which it was learned.

## NAT on loopback

We had assumed that a hook sees both directions of a connection on the same side of the translation. On loopback it doesn't. A call to a cluster IP
whose server is on the same host passes the hook translated, and its reply passes translated back, so they looked like two flows with one direction each. The
reply now takes its addresses from the tracker's entry.

Such a call is never held. The delay line crosses a veth, which strips the entry, and on loopback the packet has the tracker still to pass. It would be taken
for a new connection there. That is from reading the kernel, and was not provoked.

## An event that is read before its translation

A test failed once with a call named `172.17.0.2 to 10.96.0.10:80`. The wrong assumption was that a connection with no entry in the kernel's table is not
translated. It may only be that none of its packets has reached an egress hook yet, and the process kept that "no" for a second. There were three ways in:

- The first packet seen was a reply. Replies left no entry, since "its requests tell all", and the next request then met the remembered "no".
- The process read the event in the microseconds between the container's veth and the uplink.
- The packet was waiting for ARP, which takes as long as it likes.

| design | result |
| --- | --- |
| sleep until 2 ms after each SYN, then look | One connection in a million was still misnamed. It did nothing for UDP, or for connections older than the agent |
| and rename the connection's record when its handshake ends | It mended TCP starts only. This is the version that failed |
| read all events a fixed time late | Not built. A busy host reuses ports, and pushes entries out of the table, within any delay that covers ARP |
| **an event from an ingress hook waits for one of its flow from an egress hook** | chosen. That packet has passed NAT and left its entry, so the answer is final. The sleep and the renaming are gone |

A flow that never passes such a hook, as one-way UDP doesn't, is looked up after 0.75 s, in time for its seal. A packet that is still on the host by then keeps the address that was dialled.
Two tests force the first and the third order.
The old code failed the original test once in 450 runs, three at a time on two cores.

The opposite race showed in a fault run. An agent that had been frozen for 1.75 s gave 3 of 2,569 masqueraded connections the port of a later connection with the same tuple.
Marking such spans incomplete was rejected: with ports drawn at random, 1,000 short connections a second would by our estimate spoil most spans, even when read within 10 ms.
So an entry keeps the translation before it, and the time of the change. Only a tuple that is used three times before its first event is read can still be misnamed.

That change made unanswered calls keep their container's address, about 190 in one fault run. Every entry was now looked up by its connection's later packets. That drains the kernel's list
of unused entries, so the next unused one goes at once: an unanswered SYN's. A small program showed it. In a full table of 16,384 with 499 busy entries, all 1,999 that were never looked up had gone
1,000 insertions later, and none if each was looked up once. Without busy entries none went, so our first try at this showed nothing. A new entry is now looked up as soon as it is stored.

With two busy loops and four copies of the tests on two cores, the whole suite then passed eight times, and the four tests of cluster IPs over 110 times each. Two runs failed for another reason: their helper script was swapped under them.
A first version of the reply test failed once, after a stall of 50 s let TCP's retransmissions back off, so it now sends its reply by hand.
