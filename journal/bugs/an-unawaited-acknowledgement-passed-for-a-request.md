# An acknowledgement that nobody awaited passed for a request

State: fixed

**Found by** a tester (a model).

**How it showed.** A thread asked a feed, pushed the update, slept for 20 ms, and then took in any acknowledgements. The map said that the service depends on the feed, though every request was answered while the feed hung.

**Cause.** Each message that was read opened a request, and the next push followed it in program order. Those links overruled the packets, which had not shown the push to be an answer.

**Fix.** Links show an answer only if the process was waiting for the client's message. It must have ended a sleep that led to the read, or have come while a polling loop was busy, or have been read at once. It is also enough that its connection's last message did, since a request may have to queue.
If a timer then runs out before the first call, that wait must have had a later deadline. So a loop that waits for each acknowledgement until its next turn is no server either.

**Cost.** Requests that queue for a saturated pool are shown only by their packets.

**What is left.** A server that makes its next call as soon as the acknowledgement comes does answer it, as far as anything can tell. `health` can still time pushes.

**Tests.** `TurnTest.AnAcknowledgementThatLayUnreadIsNoRequest` and the two after it, and `Chains.NorIsOneThatFollowsAnAcknowledgementThatNobodyAwaited`.
