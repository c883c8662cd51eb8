# Direction and delivery: ask the kernel, or say that it is in doubt

## The problem

[The table of seen calls](one-table-of-seen-calls.md) gave a doubt a type, but the sensors still handed it guesses as facts. Nine expected failures showed that.
For each we asked two questions in turn. Does the kernel know? If not, is there a right case with the very same packets, and how common is it?
A rare twin gets a doubt. Where the twin is everyday traffic, a doubt would cover the whole estate and tell nothing, so the docs state the assumption.

| Case | Its twin | Outcome |
| --- | --- | --- |
| A dropped datagram for a connected socket | None: the kernel knows | Asked |
| A call from port 53 to a low port | An answer whose query the flow table has lost. The tracker knows, if it is on | Asked, else `DIRECTION` |
| The same to a port from 32768 | Every answer to a stub resolver | Assumed |
| A reply from a new port | A peer that calls back | `DIRECTION` |
| An old flow from an unlisted low port to a high one | An old client of an unlisted server | `DIRECTION` |
| The same from a listed port | Every busy client of every UDP service, at an install | Assumed |
| Exported datagrams between two listed ports | The same with the roles swapped | `DIRECTION` |
| An exported datagram from a listed port below 32768 | Every reply of a UDP service whose port has no protocol | Assumed |
| An exported SYN with a few small packets | A blocked client's repeats | `HANDSHAKE` |
| Quick requests of different lengths on a new connection | Every TLS handshake and login | Assumed |
| A call to a container's own address, or to a stand-in's | A neighbour's call to the service's own container | Assumed |
| A router's record of a host's unlisted address | A call to any other machine | Assumed |

## Delivery at a connected socket

The kernel runs no lookup program for a connected socket. Only the last option was built.

| Option | Verdict |
| --- | --- |
| `cgroup_skb`, which follows the firewall | It runs for every packet, and needs the cgroup tree |
| A field of the socket | By our reading, its stamps show only that it has ever received |
| The tracepoint for reads | It costs every read on the machine, and needs Linux 6.3 |
| A doubt for every one-way connected flow | Each true sender would need a decision, and could never be proved |
| **The tracepoint `kfree_skb`, with the reason `NETFILTER_DROP`** | Chosen. It runs only when a packet is dropped, and Linux 6.1 has it |

We first meant to confirm each datagram at the next, once no drop had come. A sender that is slower than a flow's 2 minutes has no next one. So the delivery is reported at once and taken back, and the recorder counts where it had a flag.
A flow that is being dropped costs two more events for each datagram. We did not measure the tracepoint under a flood of drops, and did not try fragments.

## Doubts that are short

The agent left out any doubted flow of under 2 s, and counted its datagrams as lost. That keeps a new agent from listing its first replies as calls. With the new doubts, each TFTP transfer would have spoiled its span.
So a flow that is in doubt by how it began is listed however short it is. On a real cluster, each of two such transfers gave two entries in doubt, beside the confirmed call to port 69.
A busy TFTP server therefore fills its own limits with them.

## Exporters

The mark of commit ef60efb5 came back as a `Doubt` in the census, so that both doubts share one column. An unclear SYN waits among the refused attempts, in two bytes that were zero.
Seven SYNs of 60 bytes were a sure refusal, and are now in doubt, because a call of five packets can average 60 too. Up to three stay a refusal. That concerns only exporters that have never been seen to merge flags.

## Requests

A handshake's steps differ, so a turn that is as long as the one before now counts as a request. That mends a loop of like requests, and no more.

## Two entries for one client

A renamed service's old rows are in the old ID's section, which may be another shard's, so no shard can merge them. They are merged where a version is put together, which is also where 0.3.1's versions get their doubts.
