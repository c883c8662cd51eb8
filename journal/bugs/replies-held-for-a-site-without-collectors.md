# Other sites went on holding replies for a site that had lost its collectors

State: partly fixed

**Found by** an independent tester of the core (a model). Replies to the site's hosts were held for 2.5 to 6.5 s, where 2 s are promised. With the site's agents cut from its collectors, `status` called it running. The case was rebuilt from the finder's summary.

**Cause.** Such a hold is tested on the client's records, so the leader must withdraw it. Two assumptions were wrong.

- Only the thread that pushes a site's plans marked it as paused. With silent collectors that thread waits out a renewal and a push, a second each.
- Collectors that would take records were thought to be getting them.

**Fix.** The thread that watches the collectors marks the pause at once. Each collector also says how long ago it acknowledged any agent. A site that has had agents pauses after 1.1 s without an acknowledgement, unless flow exports arrive there.

**Weighed.** The same for each host. At full load some host is always that late, and each change sends every plan again. So replies to one host that is cut off are still held until its detector stops vouching for it. Its spans are tested only if they turn out complete.

**Tests.** `Relay.OtherSitesLearnOfAPauseWhileItsOwnPushHangs`, `Relay.NothingIsHeldForASiteWhoseAgentsAreAllCutOff` and `SiteHealth.PausesOnceNeitherAgentsNorExportersGetRecordsStored` fail without the fix.
On real processes only `status` was checked, and the held replies were not timed. It said running for all of 10 s after the cut, and now says paused after 1.1 s.

**Two gaps in the fix,** from an independent tester of it (a model). Only a collector remembered that it had had agents, so its restart ended the pause. And a site stayed paused after its last host was retired.
The leader now remembers too, and asks the catalog (`SiteHealth.ThatPauseOutlastsACollectorsRestartButNotTheSitesLastHost`). That tester timed the held replies with all collectors frozen: they stopped after 1.1 s, against 2.2 s before.

**Still open.** One host's cut is noticed only by its detector (`KnownIssue.RepliesToAHostThatIsCutOffAreHeldNoLongerThanTwoSeconds`). So is a whole site's, if its collectors and the leader have all restarted. If only the collectors' answers are lost, they acknowledge a few more messages in vain, and the pause took 1.8 to 2.2 s. Plans take up to 0.3 s more. Lowering the limit from 1.3 s did not cure that.

**Cost.** A collector reads the clock once more for each acknowledgement. A site with one agent is paused while that restarts, or if a sync takes over half a second.
