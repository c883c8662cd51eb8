# Large gRPC messages inflate a rate

State: fixed

**Found by** an independent tester of the core (a model), with stock gRPC-Go.

**How it showed.** With requests of 40 KB or replies of 200 KB, 36 calls a second were given as 48 to 50.

**Cause.** The sensor passes over one window update with up to two pings. We captured the traffic: a large message draws up to six updates in one packet, of 26 to 84 bytes with the pings. From the client, each such packet starts a request. By reading, so does the rest of a large request after one from the server.

**What we checked.** The plain cure is to pass over every length of 13 bytes for each update and 17 for each ping. A second capture ruled that out before we built it. The same client's short requests had 38 to 63 bytes, 39 among them, and the next can follow the updates at once. A client whose requests all had such a length would get almost no rate.

**Not tried.** Making the rate unknown where messages of those lengths lie beside long ones. Neither batches nor summaries can say that of a channel.

**The last fix.** No count can be exact, so [each rate is a range](../message-labels.md). A message with the length of some window updates begins no sure round, on a connection that pings or after a long reply. The best guess is as high as before.

**Test.** `LabelsTest.ARequestIsSureOnceHoweverManyPiecesItHas`.
