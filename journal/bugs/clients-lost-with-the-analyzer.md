# A restart of a detector lost up to a minute of clients

State: fixed

**Found** by an independent tester of the core (a model). Eight outside clients called once each, and the detectors were restarted cleanly 12 s later. All eight calls were in complete spans, and the default rules blocked all eight.

**Cause.** Who called was added up in the analyzer's memory and sent once a minute. The reports of the spans between went out without it, so the leader took those spans as done, and the next analyzer started after them. A move of the host to another detector did the same.

**Fix.** A report carries its own span's *sightings*: the flows, client hosts and source addresses that no report has had for 5 minutes, without counts. A lost analyzer takes only counts with it. The mapper's time for a client can thus be 5 minutes behind, so clients are kept for a day and 10 minutes.

**Rejected.** Sending the whole summary whenever a client is new: a busy server has a new one in each span, which would be 12 times the mapper's work. Holding back `received` until the summary: a report's evidence would then be sent twice.

The same replay mends a change in the number of shards. A new shard starts at the latest span that any old one had, lest evidence count twice, and so skipped the calls that a lagging one had missed. Sightings are idempotent, so a report that doesn't count still gives them.

The same tester saw clients from the 10 to 20 s before a 150 s outage of etcd go missing. With this fix, that run lost 0 of 191 clients, and one with four changes of the number of shards lost 0 of 207.

**Tests.** `Sighting.*` in engine/analyzer, and `Clients.ThatALaggingShardMissedAreListedAfterANewSplit`.

**Cost.** The analyzer adds up each span's traffic twice, and keeps 16 bytes for each call told. Neither grows with the number of requests. Not measured.
