# A subscriber kept the proof that its earlier requests had earned

State: fixed

**Found by** an independent tester of the rules for claims and answers (a model).

**How it showed.** A client fetched 30 pages, then subscribed on the same connection and acknowledged each update after 2 ms. The updates came from a background poll. Within a minute the map said that the service waits for what it polls.

**Cause.** The pauses between the pages showed that the server waits for its client. We took that for a lasting property of the connection, so up to 700 later pushes counted as answers.

**Fix.** Pauses show only the exchanges that lie among them. An exchange counts if a silent pause comes just before it, or later in its span, or if the connection's own holds have shown it. After 32 exchanges without such a pause, the evidence is gone. A new connection on a reused port needs a pause of its own too.

**What is left.** Up to 32 pushes still count if a silent pause follows them, as when the client goes back to its requests. Their records are those of a busy pool's requests, and only holds could tell them apart. We did not try that.
By reading, a proof by a connection's own holds also outlasts such a change, until later holds fail.

**Cost.** A connection's last few exchanges in each span don't count. On four pooled meshes, `calls` went from 2,109 to 2,117, `waits` from 523 to 515, and `depends` from 1,108 to 1,113.

**The last fix.** A pause [shows only the exchange just after it](../own-evidence.md). A proof by holds covers only like latencies, lapses, and ends with one lost bet. A client that turns from a loop into a subscriber at the same pace still passes until its next hold, since its packets stay the same.

**Test.** `PagesThenUpdates.ThePagesPausesShowNoUpdate`, and `NorDoTheyIfTheClientGoesBackToItsPages`, which was the expected failure. `Talk.ALoopsHoldsShowNoSlowerPushBetweenItsRequests` and `ALoopThatSubscribesAtItsOwnPaceSoonLosesItsProof` cover the holds.
