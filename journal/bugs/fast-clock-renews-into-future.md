# One controller's fast clock leaves nodes with certificates that have not begun

State: fixed

**Found by** an independent tester of the stores (a model).

**How it shows.** With every clock right again, up to 7 of 12 servers could not start.

**Cause.** A controller dated renewals by its own clock, and a node preferred whichever expired last.

**Fix.** Certificates are dated by the vote of the machines' clocks. A node neither takes nor starts with a renewal that has not begun.

**What failed.** The node's check alone is not enough, since the fast controller also renews its own certificate.

**Cost.** None that matters.

**Test.** `Door.ARenewalIsDatedByTheAgreedTime` and `JoinedAgent.GetsALostRenewalBackButTakesNoneThatIsForgedOrYetToBegin`.
