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
3. **A won hold** covers exchanges of its own connection, in the same place of a row, with latencies near the quickest, until the budget has had time for four more holds. The bet is won because the quickest exchanges are missing among the held ones, so it says nothing of far slower ones. One lost hold ends it.

A test for each connection has a multiplicity of its own. Each subscriber passes by chance with up to e⁻⁵, and a day has thousands of them. Their pushes do wait for the callee, so those would add up to an edge. The bar therefore rises by twice the log of the number of connections that have clearly failed, which makes the sum of the chances finite. Doubt may pass between connections, since it can only cost recall.

**A chain needs only its last message shown.** If A's answer waits for M's message, and that waits for D's reply, then A's answer waits for D, whatever M's message is. 0.5.0 asked for an answer at every step, which multiplies the shares that are shown.

A later kind of evidence, such as the kernel's record of which receive set off a send, is one more way for `Pairing::Reply` to give `Standing::kAnswer`.
