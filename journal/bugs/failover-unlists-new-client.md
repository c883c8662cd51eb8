# A failover took a new client off the map

State: fixed

**Found by** an independent tester of the servers (a model), on 0.4.0. A client was listed, a budget was set and the leader was restarted. For 13 s the rules cut that client, with no warning.

**Cause.** A seen call was published at once, but saved only with the whole state, every 30 s. A new leader drew its first version from that state.

**Fix.** The changes that a shard saves with each version now have the sightings that changed its rows, and its doubts about identity. They count nothing, so the reports that are sent again after a failover don't count twice. Saving the rows themselves would have done that, and a whole state with each version would grow with the estate.

**Cost.** About 60 bytes for each new row, once. A doubt that ended just before a failover may show again until its host's next report.

**Test.** `Clients.OneThatWasListedSinceTheCheckpointOutlivesAFailover`.
