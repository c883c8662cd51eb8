# Ending a hold early

**Problem.** In the run on 1,000 machines, one captured host of 30 made five holds over the 2%, and held one request twice. All agents together counted
2,662 overdrafts in 1.28 million holds. An overdraft was a message that queued behind a held one and was charged afterwards, when the budget had nothing left.

## The breach was not what we had guessed

We had blamed bursts on multiplexed connections. The host's capture says otherwise.

- All five holds were paid for by one quiet service, with 5.7 requests a second. It was not multiplexed, and its connections opened with three handshake turns.
- One of its callers was on the same host, and opened a new connection each time. Those turns follow each other within microseconds.
- Four of the holds lasted 1.3 ms, and yet counted as two or three requests, on connections that never had two open. The fifth lasted 238 µs, and began
  0.65 ms after a hold on the same service had ended. That was the request held twice.

No hold is that short. It was the 200 µs pause that kept a packet from overtaking a released one on another CPU, and it fell on each later turn of the handshake. The run had begun
eleven minutes before "Stop following a held packet once it is acknowledged" mended most of that.

To check, we ran five such services under `ripplemesh faults` for 150 s. With that mend taken out, the checker found 9 holds over 2% and 2 requests held twice. With it, or with no pause at all, it found none.

The overdrafts were a second fault, with the same wrong assumption behind it: that a packet may be delayed first and paid for later. 23 of the 30 captured hosts had some. The other 22 stayed
under 2%, since the agent counts fewer requests than there are.

## Options

A follower can't overtake instead, because TCP would keep it from the application until the held packet came.

| option | verdict |
| --- | --- |
| Reserve the largest burst that the connection has had | The next burst can be larger. That is a probability, and the promise is a count |
| Hold nothing where requests overlap | A fifth of services would lose their marks, and a connection's first burst is still unforeseen |
| Hold in slices of 100 µs, and stop at the first follower | Any number can come within a slice |
| Keep a copy of the packet in a map, and send that early | It would read payload |
| A qdisc written in BPF | It needs Linux 6.16, and we support 6.1 |
| HTB, as before | A class in debt recovers only with time. Nothing that BPF can send shortens that |
| A token bucket over a queue that drops its head | Chosen |

TBF has no debt. It looks at the first packet in its queue, and waits until the bucket covers that. So two primers go ahead of the held packet: one empties the bucket, and the other waits for it to fill.
The queue is a `pfifo_head_drop` of 16 packets. Filling it with clones pushes the waiting primer out, and everything behind it leaves within the same call. The program counts the packets in each
queue, so it never pushes out a real one.

A follower now either pays first, from both budgets and its client's credit, or ends the hold. The reserve remains, only so that few holds are wasted. A mark that is cut short is still a fair coin,
and the length that is recorded is the real one.

| detail | options | choice |
| --- | --- | --- |
| Several lanes | TBF under HTB makes the kernel log a warning for each lane. `mq` lets the socket choose the queue | A macvlan for each lane |
| Several lengths | A size table can single out only one kind of frame, so a lane has one length, or else a hold needs up to 22 primers | Eight lanes, one for each length. A trial takes the next allowed length if its lane is busy |
| The pause | Pay for it in advance, or delete it | Deleted. Each lane has its own timer, which fires on the CPU that took the packet, so the pause had little left to do |

## Followers that never reached the hook

We thought that was the end of it. Then the checker's workload was given bursts on one connection, and one hold on a reply delayed 62 others. They had waited in the server's own socket. TCP corks small writes
while an earlier packet of the socket is still in a local queue, and the line was such a queue. We had kept packets with their sockets on purpose, because that also stops tail-loss probes. But the holds are short enough without it.

A clone has no socket, so the lane now takes a clone and frees the original. Seeds 209 and 211 had both broken the budget. Each then kept it, with 43 and 45 requests that waited behind a held one.

## What it cost

A host can now make about 1,000 holds a second, where it could make 2,700. Simulating 400 services on 40 hosts at 100,000 requests a second for 600 s (`generate --seed 5`):

| | due calls | all calls | holds | messages that waited behind one |
| --- | --- | --- | --- | --- |
| paying afterwards | 96.3% | 67.2% | 520,770 | 5,326 |
| paying first | 96.4% | 67.2% | 519,893 | 4,277 |

The simulator makes the same decisions, but doesn't bring a held message forward when its hold is cut, so it flatters those few marks.

`agent_bench protocols --seconds 15` kept all 15 cases at or under 2% by their clients' logs. Of 660 holds, three were cut short, all at 10,000 requests a second on one connection. No segment came out of order.

## Aiming by 8.1 holds

The credit had the same fault, since followers were charged to it afterwards. A client can now have at most five messages waiting for what it has saved. But that was probably not the cause in the fault run with seed 32, where the logs
counted six calls in one hold and the wire saw two arrive. The checker counted a call from when its client began it, though it might still be on its way at the release. The capture now says how many bytes left the lane with the held packet.

## What is still not a count

Messages can wait inside their sender, behind Nagle's algorithm or a handshake that they share, and one packet can carry the replies to several. The agent sees none of that in time. It charges for a likely waiter afterwards, from the margin that it withholds.
