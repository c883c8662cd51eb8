# A server's goodbye is taken for an answer

State: fixed

**Found by** an independent tester of edges (a model), with stock nginx.

**How it showed.** nginx serves HTTPS and mirrors each request to a service whose replies it discards. The map said within 35 s that it waits for that service, though every client got its whole answer with the mirror frozen.

**Cause.** nginx sends its TLS alert only once the mirror has replied. That began a new message, which was scored as an answer.

**Fix.** The sensor flags a server's message of up to 96 bytes that follows another unasked, or an alert that answers the client's alert. The server's record names it `kNameOfGoodbye`, so no format changed, and it can't count as waiting.
It is still a message for the budget, and a door.

**Wrong guesses.** Counting only the first message after a request needs no sizes, but TLS 1.3 sends tickets first, and the real answer would be lost. My first rule took "unasked" to mean "no turn of direction", and the case still failed:
the client's FIN advances the ACK number, which makes the alert a turn. The rule compares the times of the last payloads instead.

**Tests.** `PacketTest.AShortMessageAfterTheAnswerMayBeAGoodbye`, `RecorderTest.AServersGoodbyeIsNamedAsOne` and `Analyzing.AGoodbyeIsNoAnswer`.

**Cost and limit.** Short answers that overlap on one connection prove no wait, outside gRPC; that was not measured. A longer trailing message can't be told from the rest of an answer without reading it.
