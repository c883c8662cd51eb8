# Other sites went on holding replies for a site that had lost its collectors

State: fixed

**Found by** an independent tester of the core (a model). Replies to the site's hosts were held for 2.5 to 6.5 s, where 2 s are promised. With the site's agents cut from its collectors, `status` called it running. The case was rebuilt from the finder's summary.

**Cause.** Such a hold is tested on the client's records, so the leader must withdraw it. Two assumptions were wrong.

- Only the thread that pushes a site's plans marked it as paused. With silent collectors that thread waits out a renewal and a push, a second each.
- Collectors that would take records were thought to be getting them.

**Fix.** The thread that watches the collectors marks the pause at once. Each collector also says how long ago it acknowledged any agent. A site that has had agents pauses after 1.1 s without an acknowledgement, unless flow exports arrive there.

**Tests.** `Relay.OtherSitesLearnOfAPauseWhileItsOwnPushHangs`, `Relay.NothingIsHeldForASiteWhoseAgentsAreAllCutOff` and `SiteHealth.PausesOnceNeitherAgentsNorExportersGetRecordsStored` fail without the fix.
On real processes only `status` was checked, and the held replies were not timed. It said running for all of 10 s after the cut, and now says paused after 1.1 s.

**Two gaps in the fix,** from an independent tester of it (a model). Only a collector remembered that it had had agents, so its restart ended the pause. And a site stayed paused after its last host was retired.
The leader now remembers too, and asks the catalog (`SiteHealth.ThatPauseOutlastsACollectorsRestartButNotTheSitesLastHost`). That tester timed the held replies with all collectors frozen: they stopped after 1.1 s, against 2.2 s before.

**One host's cut** was still noticed only by its detector. On real processes its replies were held for 2.6 to 9.4 s more. We had feared that a lease for each host would keep sending every plan again, but only the plans that hold its replies need go.
Each collector now names the hosts that it has acknowledged in the last 0.9 s, and no reply is held for a host that none names, unless its flow exports arrive.
An agent says when it has heard nothing on its stream, so acknowledgements that a one-way cut loses don't renew the lease. In four cuts, two of them one-way, the last held reply came at most 1.04 s later.
A collector of 0.4.0 names no hosts, so its site goes by the detectors until it is upgraded. So does a host that only an exporter records.
`Relay.NoReplyIsHeldForOneHostThatIsCutOffThoughNoDetectorHasMissedIt` and `Agents.AreServedOnlyOnceTheyHearTheirAcknowledgements` were seen to fail without the fix.

**Cost.** The leader asks the collectors five times a second instead of three, and each answer has their hosts' names. Replies to a host go unheld for a moment if an acknowledgement is 0.4 s late. A site with one agent is paused while that restarts, or if a sync takes over half a second.
