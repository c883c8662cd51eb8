# "No delay passed" where a later request waits

State: partly fixed

**Found by** an independent tester (a model), on real processes, twice each.

**How it showed.** With nginx's `mirror` and clients that keep their connections, a callee that was 200 ms slower raised the median latency from 3 to over 150 ms. So it did for a handler that answers and then calls on the same thread, and for one that orders the next request's ticket. The row said "no delay passed", and `check` called a rule against the dependency kept.

**Cause.** The kernel sees that each answer leaves before its own request's reply. It is the next request that waits, and only once the callee is slower than the gap between requests.

**Fix.** Such a row keeps no rule and clears no suspect, and it needs nearly every call to be ignored.

**What is left.** The row is still printed, and its entry points are not listed as hit. A reader that blocks on the call after its answer could be told apart, which was not tried. A ticket in memory can't be.

**Traced rows.** A loop that works for 10 ms on a needless reply, and answers on a 9 ms timer, is traced with an estimate of 1, though a frozen callee makes it faster. No edge is published for it.
