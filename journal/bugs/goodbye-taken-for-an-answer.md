# A server's goodbye is taken for an answer

State: fixed

**Found by** an independent tester of edges (a model), with stock nginx. A second one found that the first fix left out UDP and long goodbyes.

**How it showed.** nginx serves HTTPS and mirrors each request to a service whose replies it discards. The map said within 35 s that it waits for that service, though every client got its whole answer with the mirror frozen.

**Cause.** nginx sends its TLS alert only once the mirror has replied. That began a new message, which was scored as an answer.

**Fix.** Only a server's first message after a request is an answer: if that waits, so does all that the client needs. The sensor flags any other, over TCP and UDP, and an alert that answers the client's alert. The engine applies the same rule to the records of older agents. The server's record names it `kNameOfGoodbye`, so no format changed, and it can't count as waiting.
It is still a message for the budget, and a door.

**Wrong guesses.** The first fix flagged only messages of up to 96 bytes over TCP, to keep the answers that follow TLS 1.3's tickets. A trailing message of 200 bytes, or any over UDP, then gave a false `waits` in 28 s. My first rule took "unasked" to mean "no turn of direction", and the case still failed:
the client's FIN advances the ACK number, which makes the alert a turn. The rule compares the times of the last payloads instead.

**Tests.** `PacketTest.AnyMessageAfterTheAnswerMayBeAGoodbye`, `DatagramTest.OnlyTheFirstAfterARequestIsItsAnswer`, `RecorderTest.AServersGoodbyeIsNamedAsOne`, `Analyzing.AGoodbyeIsNoAnswer` and `AMessageThatFollowsTheAnswerUnaskedIsNoAnswer`.

**Cost and limit.** An answer that follows another message proves no wait, such as the second of two that overlap on a connection. In the simulator that cost nothing that shows: `waits` at 15 minutes went from 13.4 to 14.3% on seed 5101. The simulator has no tickets or streamed answers.
A goodbye that the client asks for, such as the reply to a `QUIT`, is an answer like any other.
