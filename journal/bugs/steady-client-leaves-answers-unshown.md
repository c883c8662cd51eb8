# A service whose only client keeps a quick, steady pace may get no proof

State: open

**Found by** twelve copies of the tutorial, with a print of each step's bets.

**How it showed.** In four, the bets at `shop` nearly stopped while those at `orders` went on, so `shop` stayed inferred. Its one client sent 1,000 requests on each connection, in about 3.7 s.

**Cause.** This is from reading the code and the records. An answer on an open connection is shown either by the client's pauses of over 5 ms, or by holds on its requests. This client pauses that long only when it is short of CPU. Each of its connections counts as one conversation, which earns almost no holds. So only a connection's first answer is shown.

The fix for long conversations caused this.

**Fix.** It is partial. A conversation now ends after 300 messages too, which is the longest that its own test has. A steady client whose connections each carry fewer, and last under 10 s, still earns one request for each.

**Cost.** A conversation of over 300 messages counts as several requests again, as in 0.4.0.

**What failed.** We first took the stall for the slow tail of a loaded machine. Giving each of the tutorial's requests its own connection made eight of eight copies pass, but would only have hidden the bug.

**Who is affected.** These are the requests that one client earns in a minute, in an hour of the budget's own code. Answers take 2 ms, or 20 ms for the workers.

| client | 0.4.0 | now |
| --- | --- | --- |
| Random pauses of about 40 ms, and 100 requests a connection | 332 | 272 |
| Random pauses of about 25 ms, and about 20 requests a connection, like the Kubernetes test's | 177 | 170 |
| Random pauses of about 2 ms, on a lasting connection | 585 | 341 |
| A poller, every 10 ms to 1 s | 60 to 588 | within 1% |
| Even pauses of 40 ms, and a new connection each minute | 469 | 398 |
| Even pauses of 40 ms, and 1,000 requests a connection | 466 | 364 |
| Even pauses of up to 8 ms, and 100 requests a connection | 60 to 200 | the same |
| **Even pauses of 40 ms, and 100 requests a connection** | 371 | **14** |
| **A worker that stops for 30 ms about every 2 s** | 543 | **46** |
| **A worker that stops for 30 ms after each 200 requests** | 518 | **13** |

On real processes, one run each, five services had such clients. These are the seconds until each one's call was proved:

| clients | 0.4.0 | now |
| --- | --- | --- |
| Four at random, whose server closes after 100 requests | 25 | 25 |
| Four even ones, whose server closes after 1,000 | 49 | 74 |
| Two pollers, every 50 ms | 41 | 62 |
| Two pollers, every 100 ms | 82 | 54 |
| **Four even ones, whose server closes after 100** | 41 | **over 300** |

So the rule doesn't explain the Kubernetes test's slow proofs. Its connections mostly end within their opening second, and it took [182 to 293 s](../kubernetes-trials.md#short-connections-again) before 0.4.0 too.

**Why the rest can't be fixed.** A hundred requests at an even pace on one connection are the very packets of one conversation. Ten such clients make 240 conversations a minute, which allows four holds.
We tried letting a client's next connection go on with its last one's run, in the budget's model:

| share held | if each message is a request | if each connection is one |
| --- | --- | --- |
| as it is | 0.02% | 1.7% |
| a run goes on over connections | 0.36% | 33%, and some for 5.75 ms |

We also tried two rules for clients that stop briefly, by the same code:

| rule | what it gives | what it breaks |
| --- | --- | --- |
| A connection that has passed for a pool's stays one until a pause of 100 ms | The first worker earns 540, and the second still 13 | After one transaction of 400 statements, those of 100 count 25 times each |
| Only a pause of over 50 ms is a break | They earn 543 and 518 | Transactions with 30 ms between them count 25 times each |

It doesn't help to know that the server closed the connection, as nginx and Apache do: a server that ends each conversation sends the same packets.
With under 50 runs in a minute, a single hold passes 2% if they are conversations. So any rule that holds these clients breaks the budget for their twins.

Undoing the rule would bring that breach back, which is worse than a slow proof. A `longest_request` under 100 ms says which reading is right, and then over 1% are held. `coverage` names that setting for a busy service that is never held.

**Since connections [lend no proof](../own-evidence.md),** each connection needs a hold of its own. With 1,000 requests on each and crowded cores, a chain of two steps took from 203 s to over 420 s.

**Test.** `Connection.AThousandQuickRequestsInARowAreNoConversation`, `RandomClientsPollersAndRecycledPoolsKeepMostOfTheirEarnings` and `ShortConnectionsAreConversationsUnlessTheSettingSaysOtherwise`. `KnownIssue.ASteadyClientsShortConnectionsEarnFewHolds` is expected to fail.

**Since [closed chains](../chains.md) show answers,** a wait needs no hold on the client's connection, so this no longer slows `waits` or `depends` where threads are followed. Such a service still earns few holds of its own.
