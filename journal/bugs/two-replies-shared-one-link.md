# The replies to two calls shared one link

State: fixed

**Found by** a tester (a model), and in part by a review of the design.

**How it showed.** A server sent a forgotten call and an awaited one on one HTTP/2 session. The map said that it depends on a service that only the forgotten call reaches.

**Cause.** The two replies were taken for pieces of one, so the first got the witness that the second had earned.

**Fix.** There are two cases. If both calls leave in one write, as Node's do, the callee sees one request with two answers, and [the rule for hints](a-hint-passed-for-the-answer.md) stops the way there.
If sends have overlapped on the connection, each piece but the last is *mingled*. It still proves the direct call, but carries no way from below.

Three like mistakes were found by reading:

- A reply to either of a request's two sends was linked to whatever had set off the later one. It is now linked only to what set off both.
- The last of several overlapping calls wasn't marked as overlapped, and a reply could be ignored though it might be an open request's.
- Where both the request's and the call's connections are shared, a swapped reply went unnoticed. It now passes no ground to earlier calls.

**Cost.** Chains through such connections use only the replies that come in one piece.

**Tests.** `TurnTest.TheFirstOfTwoRepliesToTwoSendsIsMingled` and the two after it, and `Chains.AMingledReplyProvesItsOwnStepButCarriesNoWay`.
