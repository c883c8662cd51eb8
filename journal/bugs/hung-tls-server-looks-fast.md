# A TLS server that hangs can look fast

State: open

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A server finished its handshakes, but each call timed out after a second. `health` gave a median of 4 to 8 ms.

**Cause.** Under TLS 1.3, [tickets](health-timed-tls-tickets.md) were known only by the reply that followed them, and a hung server sends none. Under TLS 1.2, a request in a place where none has been answered is taken for a goodbye.

**Fix.** It is partial. Once most of an edge's second exchanges have had tickets, by a margin of sixteen, the timer remembers that. It forgets when a connection without them has a third exchange answered, even if that is only a goodbye. A server that has hung since the timer began is still timed by its handshake.

**What failed.** The records have only the times of messages, in which such a server looks like a quick one. A cure needs the agent to mark goodbyes and tickets.

**Cost.** If a server stops sending tickets and its connections have no third exchange, its edge has no latency until the timer begins again.

**Test.** `CallTimer.TicketsAreStillNoReplyOnceTheServerHangs`, and `KnownIssue.AServerThatHasAlwaysHungIsTimedByItsHandshake` for what is left.
