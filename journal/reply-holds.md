# Holds on replies

**Problem.** The two-coin test needs a hold on a connection's first reply. A SYN travels alone, but a reply has packets
behind it, and a sender that is waiting for an acknowledgement. Nothing may be reordered or retransmitted.

## Packets behind the reply

In the SYN recipe every packet costs its class a whole hold, so each follower would add 4 ms.

| option | verdict |
| --- | --- |
| a lane for each follower | every later packet must then be held too, and the lanes run out |
| charge by length, with a padded clone | BPF can pad to about 16 KiB, and a follower can be 64 KiB |
| a size table that charges only frames under 54 bytes | chosen. No TCP packet is that short, and the clone can be cut to 52 |

The table also sets the length of all holds with one message. Followers use the lane for its whole 12 ms, and for as long
as anything is still in it, whether or not the lease has ended. Keeping them in order across CPUs took another kind of
device; see [the injector](injector.md).

## Tail-loss probes

With two or more packets unacknowledged, Linux resends the last after two round trips plus 2 ms, rounded up to ticks.
It doesn't while that packet is still in a local queue, so the line must not take a packet from its socket. That rules out
holding loopback replies on ingress. What remains is a timer that fires after the release and before the acknowledgement.
At 250 Hz the timer takes at least 4 ms, and the worst round trip is 1 ms, so a hold must stay under 3 ms. We chose 2.75 ms,
and 1.75 ms for faster ticks.

Each run below had about 18,000 connections over a veth, on one CPU of an overloaded machine, with 30% of replies delayed.

| delay | client | segments resent |
| --- | --- | --- |
| hold of 4 ms | real-time priority | 1 |
| hold of 3.5 ms | real-time priority | 0 |
| hold of 2.75 ms | real-time priority | 0 |
| hold of 2.75 ms | ordinary | 30, 42, 80 |
| hold of 1.75 ms | ordinary | 47 |
| the server sleeps 2.75 ms instead | ordinary | 5, 7 |
| none | ordinary | 2 |

The first three rows say little, as the window is one round trip wide and that was some 20 µs here. The choice rests on
the arithmetic.

The other rows were a surprise, and don't depend on the hold's length. Every trace that we read was a 60 KB reply. While it
was held the server closed, so the FIN joined the last data. The client's kernel put off acknowledging that packet, the
client waited over 4 ms for a CPU, and the server resent the last few bytes, well after the hold was over. We expect a
round trip of the same length to do likewise, but didn't measure it.

At first we left this as a stated limit, and ran the tests' clients at real-time priority. That was a mistake: the test had
been right. With ordinary clients on one CPU, an audit of 48,646 connections had 29 retransmissions, and all 29 were among the
728 held requests.

| option | verdict |
| --- | --- |
| No trial for a reply whose first packet is over 6 KiB, which is under half an initial window | Chosen. The same audit then had none, twice, in 88,477 connections. Such replies give no evidence; we haven't measured what that costs on real software |
| Also spare a long reply that follows short headers | Not possible, as the coin is flipped before the body is written. With that shape added, four audits of about 34,000 connections had 0, 7, 5 and 8, all on held requests. So it has to be guessed |
| No reply trials on a port that has sent any long reply | Not built. One large file would cost a server all of its reply evidence |
| Split the FIN from the data, or drop the probe | Not built. The agent would be rewriting TCP, and a dropped probe delays real recovery |
| Learn, from unheld replies, which lengths of first packet lead to a long reply that is closed at once | Chosen. At least 98% of replies teach, and the choice sees only the past, so no coin is biased |

Beside two busy loops on one CPU, three audits of the old agent then had 1 retransmission in 147,107 connections, on a held request.
Three of the new one had none in 150,168. That is too few to tell them apart, so the case rests on the packet test and the traces above.

One system test has ordinary clients again, and allows no retransmission on a held request, for every shape.

Real-time clients had not removed the fault either. On a loaded machine the traffic test over Ethernet saw a retransmission in
11 of 216 runs before this change, and in none of 216 after it. It did fail once in a whole run of the suite, with one
retransmission that we didn't trace; the remaining limit would explain it.

## Connections that stay open

When the audit with ordinary clients was given connections that stay open, it failed on a busy machine. It blamed a hold
for any retransmission on its connection, even a hundred requests away. We then matched them by request, in eight audits on an
overloaded machine. Linux resent 0.9 to 3.7 segments for every 100 requests, nearly all with no hold. So zero can't be required there,
and that test has one request a connection again.

Holds do add to it. Of 966 held requests, 49 had a retransmission, against about 24 at each of the four places before and
after them. Fourteen of the 49 were replies of 15 to 50 KB among a connection's first eleven, probably before its window
had grown. Only a connection's first reply is spared for its length. Sparing later ones is not built, and its cost in evidence is not measured.

The traffic test saw a needless tail-loss probe over its TUN wire, which a thread relays: in 1 of 42 runs with nothing held, and in 3 of
42 with replies held. That is too few to tell them apart. Probes are now off on that wire alone, and any other retransmission still fails it.

## Leaving a starved client alone

Busy loops beside the client no longer showed the fault: under 0.05% of requests had a resend. So we stopped the client's process for 2 to 14 ms at a time, with 1 to 6 ms between, during
`agent_bench audit --faults 40 --cpus 1 --prompt-clients false`. The audit now matches resends with requests.

| design | resends for each 100 requests | held requests | of those, with a resend |
| --- | --- | --- | --- |
| as before | 1.7 | 290 | 9 |
| no hold on a reply of several packets: the second one [ends the hold](ending-a-hold-early.md) | 1.9 | 282 | 7 |
| after a resend of a reply's last packet, its client gets no hold for 200 requests | 2.0 | 23 | 1 |

The second design gives up most reply marks on real servers, even where nothing is ever resent, and we could not see that it helped. We chose the third. A starved client shows itself by the probes that it draws with no hold, and
a healthy one loses nothing. One held request is still likelier to draw a probe than another, but there are a twelfth as many. The price is that a service whose clients are all starved is mapped more slowly.

The two tests stay as they are. Linux resends in both with nothing held, so a test that allows no resend would fail now and then. A packet test covers the new rule.
