# Finding requests in packets, and counting them

**Problem.** Version 0.2.0 saw only connections opening, and found 0 of 36 calls among 20 ordinary services, which pool
theirs. The agent had to find requests without reading payload, and still hold at most 2% of them as the applications count.

## What starts a message

A study on nginx, Node, Redis, PostgreSQL and gRPC compared two rules. A turn of direction found 97 to 100% of requests on
HTTP/1.1 and databases, but 42 to 54% on HTTP/2 and saturated pipelined Redis. Adding "or 100 µs of silence" found 76% on HTTP/2.

A turn as each host sees it won't do for a trial on a reply, which the client must see as a start too: two replies that are
turns at the server can reach the client back to back. So a turn is a change of the ACK number, which both ends read from
the same packet. A reply after a mere silence is a trial only if the silence was 2 ms, against the 0.3 ms that makes a message.

Go's gRPC surrounds each call with pings, which makes three turns of it. They have fixed lengths, so they are left out once
a connection has shown a ping and its answer, at most three in a row. The client's log then has 0.98 messages for each call.

A UDP checksum changes under NAT, and a count of datagrams depends on when each agent started. The IP ID does neither. IPv6
has none, so there a name is only the port and the length.

## The count

The study tried three rules, and each broke the 2% somewhere:

| Percent delayed | Earn by turn, pay by hold | Earn by turn, pay by segment | One trial in 3 ms, at 1.8% |
| --- | --- | --- | --- |
| Redis, 10,000 a second | 24.6 | 1.2 | 1.5 to 2.2 |
| gRPC, 1,000 a second | 4.5 | 1.3 | 1.8 |
| Redis with Nagle, 1,000 a second | 7.0 | 7.0 | 1.6 |
| `100-continue` | 4.0 | 4.0 | 1.8 |

The last is a probability, not a count, and would cost a quiet service most of its trials. The count fails in three ways,
and each got its own remedy.

- **One packet, many requests.** Only the length shows it, so there is a second budget in bytes. If requests are any mix of a
  number for each message and a number for each byte, keeping both shares keeps theirs.
- **One request, many turns.** A turn within 2 ms of the reply earns nothing. That alone would starve a closed loop, and a slow
  client would slip past it, so a connection on which 12 of 32 turns are prompt earns a third for every turn.
- **Followers.** An HTB class can't be released early, and letting a follower pass would reorder it. So they are paid for
  afterwards, a reserve is demanded beforehand, and 1/16 of earnings is withheld. This is the part that is not a proof.

`agent_bench protocols` judges by the clients' logs, and changed two things:

| Finding | Change | After |
| --- | --- | --- |
| Redis at 10,000 a second reached 2.21%, and 2.22% with Nagle. The byte budget had no margin. That run held for up to 2.75 ms, and later ones 1.75 | Withhold a quarter of the bytes where requests are packed | 1.13% and 1.21% |
| At 50 a second on one connection, Redis got 1.30% and gRPC 1.31%. Any request within 4.75 ms of a hold was charged as one that Nagle had kept waiting | The kernel sends those at once, so charge only within 0.6 ms of the release | 1.45% each |

They still earn only 0.83 for each request, because a tenth of their requests come within 2 ms of a reply by chance.

## Holds on calls

A reply held at the caller delays whichever request made the call, and the agent can't tell which. So each such hold waits
until all requests that were open at the last one have been answered; two counters, for this epoch and the last, are enough.
With overlapping requests no reply can be matched, and the next hold waits 30 s. Holding nothing there would have left every
gRPC service without this kind of trial. The price is that a request of over 30 s on such a connection can meet several holds.

## Order across CPUs

The line releases an incoming packet into the backlog of whichever CPU its timer fired on. Four Redis clients on four CPUs,
over a bare veth, gave 6 segments out of order in 151 holds. A follower on another CPU now waits 0.2 ms if it comes that soon
after a release. At first this seemed to change nothing: 11 and 6 in the next runs. A counter at the hook showed that the
test's veth was reordering before the agent saw the packets.

| | Request holds | Out of order at the hook | At TCP | Left to the agent |
| --- | --- | --- | --- | --- |
| No pause | 777 | 0 | 6 | 6 |
| Pause | 1,197 | 27 | 28 | 1 |

We don't know why the veth reordered more in the runs with the pause; the machine's load varied between 70 and 130. Numbering
the packets and spinning the early ones through the backlog was not built: it can't work for packets that leave.

On a TUN interface with an MTU of 60,000, 5 of 25 marks failed, because the kernel adds no Ethernet header to a packet of over
16 KB. Followers of that size would have overtaken. A port that has had such packets now gets no trials in that direction.
