# One set of labels, and rates as ranges

## The problem

Seven known bugs were wrong rates or latencies. Each had one cause: packets fitted two readings, the code chose one, and the result was promised to within a tenth. Each cure had been another rule, and each rule had a twin that it got wrong. Health had a pairing of its own, with other constants than the claims'.

## The design

The kernel labels each of a client's messages once, in `labels.h`. It has to be the kernel, because a busy channel's messages are counted whole but listed only in part.

- The **lower end** counts rounds: a message that nothing speaks against, once the server has replied. Counting at the reply drops a goodbye that gets none, and a request in any number of pieces counts once.
- The **upper end** counts every message. Pings used to be dropped in the kernel. They are now counted, and still not listed, so they spoil no trace.
- The old rules only steer the **best guess**, which stays for programs that read it.

Sampling error comes on top, from the last three minutes alone. A longer average would be narrower, but may hide a step that is too small to notice, which is why no average could keep the old promise. Each end also has 6% of slack, since smaller moves are not published.

`RateRange.HoldsRandomArrivalsThroughStepsOutagesAndNewLeaders` reads each of these 50,000 times, with steps of a fifth:

| calls a second | readings that missed | median of high over low |
| --- | --- | --- |
| 0.5 | 0 | 2.8 |
| 6 | 38 | 1.5 |
| 20, in bursts of 10 | 14 | 1.8 |
| 200 | 0 | 1.2 |

**Wrong guess.** A first rule doubted any length that window updates could have, with or without TLS. That is nine lengths in thirteen, and a request of 150 bytes had a lower end of 0. A connection's pings show how much TLS adds, which leaves three in thirteen, up to 112 bytes.

**A figure of the outside check.** After a power cut, 6 calls a second were once given as 8, which was one beat's count. By reading, a detector's first summary has one span, and its beat was filled in from that span and then counted as whole. Such a beat no longer counts. The run was not repeated.

**Cost.** One more event for each ping of a gRPC client, at both ends. That was not measured. A gain's upper end counts pings too, so it is wider for gRPC.

## Health

Health times what `Pairing` vouches for. A caller's records have no holds, and a pause shows under half of a pool's answers, so the claims' standard would have left almost no latency. It therefore also times exchanges on a connection whose pauses have shown answers, if they take at most twice as long as those, and exchanges after a pause of ten times the last latency. All others count as untimed, and bound the percentiles from both sides.

The rules for TLS hellos and tickets are gone, and with them the latency of a first request under TLS 1.2.

**Not tried.** Sending the server's verdict on each connection to the caller's host, which would time tight loops.
