# A subscriber won its bets by being slower than another client

State: fixed

**Found by** an independent tester of the new rules for claims and answers (a model).

**How it showed.** A service pushed an update every 13 ms to a subscriber that acknowledged each. Another client made 20 requests in a row, of 4 ms each. The map said that the service depends on the source of its updates, though all 202 requests were answered while that source hung.

**Cause.** Connections with latencies from 3 to 22 ms share one bet: that after a hold, the server's next message comes no sooner than the quickest tenth of them all, plus the hold. That shows that some of them wait. But each win was also credited to the connection that it fell on, and the subscriber's 13 ms beat 4 ms and a hold every time.

**Fix.** A connection gains evidence of its own only from bets against its own latencies. Until it has enough of those, the shared bet can count against it, or cancel such a loss, and no more.
Narrower kinds were weighed and dropped: any width that lets real connections share also has room for one that is slower by a hold.

**Cost.** About 1 kB for each lasting connection that only holds can show, and each place in a row that it uses, of five. A connection's first 32 exchanges can't prove it, but they can borrow. The subscriber still borrows too, until its first hold or its limit.

**Test.** `Talk.ASubscriberWinsNothingByBeingSlowerThanALoop`.
