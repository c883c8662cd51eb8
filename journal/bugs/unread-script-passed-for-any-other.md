# An interpreter whose script was unread passed for any other

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Two Java programs whose main classes come after 2 KiB of arguments had one name, so one that took the other's port passed for its upgrade.

**Cause.** An unknown script was compared as if it were a name.

**Fix.** Such a line is treated as one that two services share: the new process must be started as the last was, or the catalog must name it.

**Cost.** An upgrade that changes such a line needs a `command` in the catalog. A different program under the tenant's own unit, host name or whole command line still passes, and so does whatever answers first under a wrong catalog. There the agent sees exactly what it sees of an upgrade, or of a right catalog, so a doubt would fall on every service.

**Test.** `TenantsTest.AnInterpreterWhoseScriptIsUnreadPassesOnlyIfItIsStartedAsBefore`. It failed before the fix.
