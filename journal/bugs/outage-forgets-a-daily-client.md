# An outage at a daily job's hour took the job off the map

State: fixed

**Found by** a review of the manual's limits (a model), and then shown in the mapper's tests.

**How it showed.** A job called at midnight. The next night, the only agent that records it was down from 23:00 to 01:00. The job left the map, so rules that were written that day cut it, with no risk to accept.

**Cause.** A row went after a day of records, or of the clock, whichever hours those were. We had thought that counting only complete spans made outages harmless, but it only puts the loss off by the outage's length.

**Fix.** A silent host forgets no client. When it is back after over 90 s, each row whose time of day fell in the gap begins its day again. That needs no new saved state.

**What we rejected.** Beginning every row's day again would keep all ended clients of a host that restarts each night. A risk to accept for a day after each outage would stop scripts and still lose the client.

**What is left.** A proved `calls` edge still leaves after a day of complete records, and its call is then listed as seen. A job whose very first run falls in an outage is [not known](young-map-cuts-a-daily-client.md).

**Cost.** A client that has ended stays a day longer if an outage falls on the hour of its last call. The first summary after an outage visits each of its host's rows once more.

**Test.** `DailyClients.StayListedIfTheirOwnAgentWasDownAtTheirHour` and the two after it. It was not run on real processes, where it takes two days.
