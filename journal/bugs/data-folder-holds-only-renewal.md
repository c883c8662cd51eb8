# A node's data folder has the only copy of its renewed certificate

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** etcd's members, restarted with empty folders, exited because their first certificates had expired.

**Cause.** A renewal was saved nowhere else.

**Fix.** Each node leaves a copy with every controller, and fetches it at its start if its own has expired.

**What failed.** The config's folder is read-only under systemd and Kubernetes, so the copy can't go there. Renewing an expired certificate would bring every discarded key back to life.

**Cost.** A small file on each controller for each key that has been renewed.

**Test.** `JoinedAgent.GetsALostRenewalBackButTakesNoneThatIsForgedOrYetToBegin`.
