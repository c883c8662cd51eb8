# A plain wait is not proved if clients shake hands first

State: open

**Found by** an independent tester of the new rules for claims and answers (a model).

**How it showed.** Each client opened a connection, made one exchange as a TLS handshake or a login does, and asked at once. Each request waited for a database, for 1 to 15 ms. 0.4.0 proved the wait in about 40 s. Now it was not proved in 330 s, in two runs, and in 34 s without the handshake.

**Cause.** A request right after a handshake looks like an acknowledgement, so only holds on such requests can show that the next message answers it. At this spread that takes about 60.
Single holds on requests ended once the service's calls were proved. We had counted on its pulses, but a pulse holds only the first message of a connection, which is the handshake.

**Fix.** The detector asks for single holds on a service's requests while over a tenth of its exchanges await them. The rule for what counts as an answer is unchanged.

**It was still slow,** since a bet on one threshold gains little where latencies spread. The shared bet now goes by a held latency's whole rank. In a model of that scene it needs 13 holds in place of 46, and a mix with exchanges that don't wait passes for about as much of the time as before, or less.
A first draft passed such mixes far more often, so an unmoved answer now costs more. With that draft, three real clusters proved the wait in 62, 95 and 136 s. Beside them, three without it took 197 s and, twice, over 400 s.
The final form took 174, 228 and over 400 s, at a load of 250 and with no control. So 0.4.0's 40 s are not back: half of the holds fall on the handshake, and the wait's own test starts only once answers are shown.
`Talk.TwoDozenHoldsShowSuchAnAnswer` failed before that change.

**Tried, and failed.** Prototypes counted a message behind a handshake without that connection's own proof. Each ran once on real processes, on a loaded machine, on a build in which connections shared no other proof.

| It counted | Scene | False `depends` after |
| --- | --- | --- |
| A connection's first exchanges, up to the first that takes 5 ms | Subscribers connect, subscribe, and acknowledge the current value and three pushes | 55 s |
| Those, if the client says no more | A mail client says QUIT, reads nothing, and closes 20 ms later | 32 s |
| Those, once holds on that place in an opening have moved answers | The same, among many more clients that log in and ask | 107 s |
| The first request after a message as long as TLS 1.3's Finished, if the client says no more | A TLS server sends a value at once. Clients acknowledge it, but not the pushes | 151 s |

With the rule off, the first two scenes gave no false claim in 200 and 240 s. The third's control broke, and the fourth had none. With 60 pushes to a session, the first rule gave none in 200 s.
The first and third rules proved the wait of nginx with TLS, the first in 62 s. The fourth didn't in 200 s.
A plain opening is different, since its client has had nothing yet. Behind a handshake it may have all that it wanted. Today's shared bets are much like the third rule, so that scene may deceive them too. We did not run it on them.

**Not tried.** Spending a service's holds on the message after the handshake.

**Cost.** A service that makes calls and pushes to subscribers never stops wanting these holds. They are within its budget, and fall to about one a minute after a day.

**Since connections [lend no proof](../own-evidence.md),** such a wait is not proved at all unless the clients keep their connections. The `calls` edge says that the service's messages wait, and that they are not shown to be answers. No holds are spent on those connections.
The kernel's record of which receive set off a send would show them.

**Test.** `Depends.IsOnlyRemarkedOnWhereClientsShakeHandsBeforeEachRequest` and `IsProvedBehindAHandshakeOnConnectionsThatAreKept`.
