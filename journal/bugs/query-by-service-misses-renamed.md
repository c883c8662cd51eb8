# `flows query --service` missed the records from before a rename

State: fixed

**Found by** an independent tester of the operator's tools (a model). The case was rebuilt from the finder's summary, on real processes. It printed 10 of 20 connections, with no note and exit code 0.

**Cause.** Each record is named by the catalog of its time, and was compared with the service's present ID. A new name is a new ID.

**Fix.** A record whose service is retired, or that had none, goes to the first present service that took over its socket (questions/traffic/named_flows.h). That covers a service that was listed late, and a renamed host.
It keeps the names of its time, and a note counts such records. Records of a service that only gave up the port stay with it, and a note names that service.

**Rejected.** Going by the newest catalog alone would lose a service's records when it changes its port, and give it those of another that is still listed.

**Tests.** `FlowsOfAService.*`.

**Cost.** Other services' records are looked up once more for each later catalog. An unrelated service on a retired one's socket can't be told from a rename, and a rename that changes the socket too can't be told from a new service.
