# A blocked call was taken for a wait, though its timeout ended first

State: fixed

**Found** by an independent review of the witnesses on real processes, before any release. A handler makes a best-effort call with a timeout of 20 ms, and then waits for a query of 40 ms that it had begun before.
In Go and Java, 35 to 63% of such replies were released, though freezing the callee moved no answer.

**Cause.** The argument said that a blocked thread can't answer, and so that later steps need no ground. That shows only that the answer follows the end of the sleep, which a timeout also brings.
All 26 false scenes had a reply that made the answer later by accident. None had one that made no difference at all, because a test by lateness can't be fooled by those. A test by witness can.

**Fix.** Each step says whether its work slept. If one did, no timeout may have been due before the answer. `SO_RCVTIMEO` is now read from the socket. None of the review's ten such scenes has a release, and two are in the lab.
Go's naps after a blocked call fell from about 80% released to 44%.

**The first fix exempted the sleep for a later call's reply,** and the review then got a false edge from Node: start a job at C, call B with a timeout of 100 ms, and wait 150 ms for the job.
A later call now counts as a sleep, and that scene has no release. Its replies are still linked. Making them unknown where the request had set the timer itself was tried and dropped:
it caught 41 of 125, because an earlier request's timer hides the next, and it cost Go's true cells up to a fifth of their links.

**It also let a sleep pass if no timeout was known,** since a hang would then show. That gave two more false edges: a watchdog whose timer was never seen, and a padding client above a service with a timeout. It also gave a gain of 1 where the truth was 0.
A way that rests is now never released. Refusing every nap would lose each service whose work is a sleep, so naps are trusted where they are seen not to shrink when the reply is later.
The first form of that test compared the ends of the naps, and let pipelined requests vote: it still released a quarter of a padded service's calls. The last form released none in five padded scenes.

**The same review found three guesses that were never checked:**

| The guess | What broke it | Now |
| --- | --- | --- |
| A poll of one descriptor waits for the call's socket | A poll of an epoll's descriptor: 97% wrongly released | The sleep names its socket |
| On a connection's second turn, an early send is TLS's tickets | A WebSocket's close frame after unawaited work: 100% | The first turn must be as long as a certificate, and the later send longer than a goodbye |
| A call after an answer is that request's afterwork | A goroutine that calls for all handlers: 63 to 86% wrongly ignored | A reply that leads to another handler's send is unknown |

**A fourth scene outlived those rules.** A Java handler starts a 150 ms job at one server, calls another on a socket that a scheduled task closes after 100 ms, and then waits for the job. It got a false `depends` and `waits` after 91 s, in three runs of three.
The watchdog already sleeps for an earlier request, so this one seemed to have no timeout.

**The last fix** replaced the rules on rests, naps and watchdogs with [one on the timers of the whole process](../timers-and-lateness.md). That scene had no release in 2,438 calls, and no edge or trace.
Tests: `LinkerTest.AWatchdogThatSleepsForAnEarlierRequestEndsPatience`, `Chains.APaddedClientHidesAShorterTimeoutBelowIt`, and the lab's cells `false-job`, `false-padded` and `false-hidden`.
