# What it would take to map kept-alive and UDP calls

## The problem

Of the 39 calls in the [real stack](../docs/internals/mesh.md#real-software), 7 go over connections that stay open and 11 are DNS lookups.
They start no TCP connection, so the map can only list their traffic. The obvious guess was that mapping them needs a new
injector, one that holds data packets and datagrams. For most of them it doesn't: their callers are marked already. What is
missing is a record of each request.

## What was measured

We captured 9 minutes of packet headers on the lab's bridge during an ordinary run, and made a record of:

- each request on a connection over 5 s old: the client's first payload after the server's, until the server's next one;
- each UDP exchange, from the first query to the last answer.

These were added, as if they were connections, to the collectors' records of the same 528 s, and the census of open connections
was dropped. The unchanged analyzer and mapper then read them offline. No payload was read. The coins were those of the live run,
so no mark was spent on the new questions, and the new records had no trials of their own. One recording, on a machine
whose 32 cores were shared and overloaded.

| records | calls that open connections, of 21 | kept-alive, of 7 | UDP, of 11 | false | records a second between hosts |
| --- | --- | --- | --- | --- | --- |
| connections only | 9 | 0 | 0 | 0 | 331 |
| and kept-alive requests | 12 | 6 | 0 | 0 | 485 |
| and UDP exchanges | 11 | 7 | 5 | 0 | 719 |

- Five of the kept-alive calls were proved within 115 s. They are easier than new connections: a request on an open socket leaves
  1.0 to 2.2 ms after the caller's own began, with no name to look up first.
- The ordinary calls gained too, from 9 to 12.
- DNS is slower. Every service on a host shares the one channel, at about 80 lookups a second. Five of the six that were missed had a
  ripple statistic of 20 or more and too little evidence for attribution.
- `search`, which only gets kept-alive requests, was found as a callee. Its own call showed a clear lag, but could not be proved
  without marks.

## What it would take

1. The sensor must follow the direction of payload on every packet of an open connection. The bridge carried 5,400 packets
   a second, 16 for each new connection.
2. Collectors and detectors must take 1.5 times the records, or 2.2 times with UDP. A network that pools everything has a
   record for each request, so the factor there has no bound.
3. A turn of direction is a request only in protocols that take turns. Each PostgreSQL handshake makes several: connections under 5 s old
   had 289 such turns a second, which we left out. HTTP/2, gRPC and pipelined Redis overlap their requests, and were not tested.
4. Only to find the calls made *by* a service such as `search` must the injector hold a data packet. That has to stay under TCP's
   tail-loss probe, as held replies do.

## The choice

None of this is built. Until it is, `coverage` lists such traffic and `perimeter` allows it, which the lab checks for all 18 calls.
Records of kept-alive requests should come first: they need no new delay and no new statistics.
