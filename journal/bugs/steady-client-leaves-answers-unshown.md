# A service whose only client keeps a quick, steady pace may get no proof

State: open

**Found by** twelve copies of the tutorial, with a print of each step's bets.

**How it showed.** In four, the bets at `shop` nearly stopped while those at `orders` went on, so `shop` stayed inferred. Its one client sent 1,000 requests on each connection, in about 3.7 s.

**Cause.** This is from reading the code and the records. An answer on an open connection is shown either by the client's pauses of over 5 ms, or by holds on its requests. This client pauses that long only when it is short of CPU. Each of its connections counts as one conversation, which earns almost no holds. So only a connection's first answer is shown.

The fix for long conversations caused this.

**Fix.** It is partial. A conversation now ends after 300 messages too, which is the longest that its own test has. A steady client whose connections each carry fewer, and last under 10 s, still earns one request for each.

**Cost.** A conversation of over 300 messages counts as several requests again, as in 0.4.0.

**What failed.** We first took the stall for the slow tail of a loaded machine. Giving each of the tutorial's requests its own connection made eight of eight copies pass, but would only have hidden the bug.

**Why the rest can't be fixed.** A hundred requests at an even pace on one connection are the very packets of one conversation. Ten such clients make 240 conversations a minute, which allows four holds.
We tried letting a client's next connection go on with its last one's run, in the budget's model:

| share held | if each message is a request | if each connection is one |
| --- | --- | --- |
| as it is | 0.02% | 1.7% |
| a run goes on over connections | 0.36% | 33%, and some for 5.75 ms |

Undoing the rule would bring that breach back, which is worse than a slow proof. A `longest_request` under 100 ms says which reading is right, and then over 1% are held.

**Test.** `Connection.AThousandQuickRequestsInARowAreNoConversation` and `ShortConnectionsAreConversationsUnlessTheSettingSaysOtherwise`. `KnownIssue.ASteadyClientsShortConnectionsEarnFewHolds` is expected to fail.
