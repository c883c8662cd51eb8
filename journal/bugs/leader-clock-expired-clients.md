# One round by a wrong clock erased the day's clients

State: fixed

**Found** by an independent tester of the core (a model). A controller with its clock two days ahead led for 25 s. Afterwards the perimeter admitted 0 of 4 outside clients.

**Cause.** A new leader's first round came before any other clock had voted, and that round's review forgot all that looked a day old, open tests too.

**Fix.** The leader gathers the vote first. Apart from that, the mapper forgets by the earlier of the round's time and the newest span that any host has reported, so no controller's clock can erase anything alone.

**Test.** `Clients.OutlastALeaderWhoseClockIsDaysAhead`.

**Cost.** Nothing expires while no host at all reports.
