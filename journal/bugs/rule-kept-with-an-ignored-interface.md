# A rule was kept though calls through an ignored interface broke it

State: fixed

**Found by** an independent tester of the new rules for claims and answers (a model). An independent tester of the connectors (a model) found its twin.

**How it showed.** A service made 500 calls to an outside server through an interface in `agent.ignored_interfaces`, and a rule against such calls was kept. In the twin, a job made 600 forbidden calls over loopback on a host that only a switch's exporter watched.

**Cause.** Only the agent knew of its setting, so the map was that of a host that is wholly watched. And unwatched local calls were a gap only if a listed caller ran on that host, even for a rule about any caller.

**Fix.** The agent's records carry the setting to the map's `partly_watched_hosts`, and such a host is a gap wherever a silent one would be. A host whose local calls aren't all watched is a gap for a rule about any caller.

**What failed.** A flag in the table of owners would have needed a new format of batch, which 0.4.0's collectors refuse. It travels in the batch's protobuf part.

**Cost.** A host that only ignores the interface beneath a tunnel misses nothing, and is a gap all the same. Before Linux 6.3, a rule about any caller is in doubt, since Unix sockets are unseen.

**Test.** `Rules.AnIgnoredInterfaceOnACallersHostIsAGap` and `Rules.UnwatchedLocalCallsAreAGapForARuleAboutAnyCaller`.
