# The agent took unreadable files for empty ones

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** After a failed read it would learn its tenants anew, and a torn file would lose its count of overruns. A survey that kept failing left the last one to be sent as fresh.

**Cause.** Failures were taken for absence.

**Fix.** A failed read stops the start. The count is replaced by a rename, and a torn one stands for one overrun. A failed survey is withdrawn, so the host is in doubt after 45 s.

**Cost.** None.

**Test.** `TenantsTest.AFileThatCannotBeReadIsNotTakenForEmpty`. The other two changes have no test of their own.
