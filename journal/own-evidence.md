# Only a connection's own evidence shows an answer

## The problem

`waits` and `depends` say that a service's *answers* wait for a callee. Held replies prove only that its *messages* do. A push to a subscriber that acknowledges each one has the packets of an answer, so something else must show that the message also waits for its client.

0.5.0 published a false edge in two ways, and both come from one mistake:

- Connections with like latencies [shared their won holds](bugs/short-subscribers-borrow-a-proof.md).
- A silent pause [vouched for up to 32 exchanges before it](bugs/subscriber-keeps-its-requests-proof.md).

## The argument

The claim needs one message that waits for both the client and the callee. Holds on requests show that *some* messages wait for clients, and holds on replies that *some* wait for the callee. Nothing makes those the same messages, unless the first kind of evidence is about the very exchanges on which the second is counted.
So evidence may cover only exchanges that can't be told from the ones that gave it, by anything that a client could change:

1. **An opening** covers its own exchange. The server could not have spoken before.
2. **A silent pause** covers the exchange just after it. The pause outlasted the connection's whole last cycle, so a server that kept its own time would have spoken in at least half of such pauses. What the client does next is not covered.
3. **A won hold** covers exchanges of its own connection, with a like pause and a latency near the quickest, until the budget has had time for four more holds. The bet is won because the quickest exchanges are missing among the held ones, so it says nothing of far slower ones.

A test for each connection has a multiplicity of its own. A subscriber can win by chance, and its pushes do wait for the callee, so lucky ones would add up to an edge. Two rules bound that. Evidence covers four exchanges for each unit of its odds, whose mean is at most 1 if the server doesn't wait. And the odds are divided by the square of one more than the number of connections that have clearly failed, which makes the sum over all subscribers finite. Doubt may pass between connections, since it can only cost recall.
So about seven pushes pass in a day on average, where an edge needs the marks of some hundreds. That is a bound of a few percent for a service that has such subscribers, and not the false rate's 1 in 10,000. The tests' subscribers pass none.

**A chain needs only its last message shown.** If A's answer waits for M's message, and that waits for D's reply, then A's answer waits for D, whatever M's message is. 0.5.0 asked for an answer at every step, which multiplies the shares that are shown.

A later kind of evidence, such as the kernel's record of which receive set off a send, is one more way for `Pairing::Reply` to give `Standing::kAnswer`.

## What it costs

These are sums over four meshes of `pooled_mesh.py`, for ten simulated minutes each, on a simulator without stalls or pools' ports. No run had a false claim.

| | `calls` | `waits` | `depends` | of those, indirect with a gain from 0.1 |
| --- | --- | --- | --- | --- |
| 0.5.0's rules | 2,951 | 1,180 | 2,543 | 418 |
| Own evidence, with a fixed bar of 5 nats | 2,946 | 988 | 2,088 | 333 |
| The same, holding requests only where pauses show under a quarter | 2,948 | 977 | 2,059 | 315 |

The final rules for holds and for openings came later, and were not run on these. On the tests' generated mesh, with pools' ports, the waits that five minutes prove fell from over 7% to 5.2%.

## The tutorial

Its one client keeps a steady pace, and by default nginx cuts it off after each 1,000 requests. The budget takes that for a conversation, and allows about one hold for every two connections. All runs were on two to four shared cores of a loaded machine, where 0.5.0 had once taken 89 to 107 s.

| design | runs |
| --- | --- |
| A fixed bar of 5 nats, which one hold can reach if the latencies' usual range is a bin of its own | two did not end in 420 s |
| Evidence covers 2.5 exchanges for each unit of odds | 353 s, and one did not end |
| Four for each unit, and more marks on a chain's last link where few answers are shown | 203, 316 and 416 s, and one did not end |
| The same, with an nginx that keeps its connections | 172 s |

**Wrong guess.** We expected one hold to be decisive, as it is in the unit test. But on crowded cores a tenth of the latencies stall by about a hold's length, and each hold won only 2.3 to 4.8 nats. Under the last design, 3 to 5% of the answers were shown.

So the tutorial now sets `keepalive_requests`. That hides a real loss, which [stays open](bugs/steady-client-leaves-answers-unshown.md).

**Weighed, and not built.**

- Two holds on one connection would show all of it. Saving up for them would starve such connections wherever another rule spends each hold as it is earned.
- Spending the evidence only on exchanges that carry a trial would go about three times as far. The pairing doesn't know the trials.
- If most messages of some class wait for clients and most wait for the callee, some wait for both, with no lending. That would prove waits behind handshakes, but needs bets on shares at every step.
