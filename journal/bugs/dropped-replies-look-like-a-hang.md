# After an agent had dropped records, `cause` blamed a healthy database

State: fixed

**Found by** a tester of the core (a model).

**How it showed.** An agent's spool filled, or it was frozen until its ring overflowed. For minutes afterwards `health` had 15 requests waiting, which had all been answered, and `cause` named the database.

**Cause.** An agent times a busy service's calls itself, and gave its timers a lossy span as if it were whole. A request whose reply was dropped stayed open, and later complete spans told of it. A detector's own timers never get such a span.

**Fix.** The timers skip a lossy span, so it is a gap for them too.

**Test.** `Shipping.ARequestWhoseReplyMayHaveBeenDroppedIsNotWaiting`.
