# A stranger's dropped datagrams were calls on a host with only an exporter

State: partly fixed

**Found by** an independent tester of flow exports (a model).

**How it showed.** A DNS server had softflowd and no agent. Its perimeter dropped a stranger's queries, and the next rules admitted the stranger.

**Cause.** An exporter sees packets before the firewall, and each UDP record was taken for a call. The collector threw away which direction a record had.

**Fix.** The census notes whether both ends sent on a flow. The mapper remembers the ports on which a service has replied in the last 8 days. A sender that gets no reply from such a port is listed as `udp-unconfirmed`,
which admits nobody and proves nothing. That holds for the sender's own records too.

**A wrong guess.** We took a two-way record that has the server as its source for a reply. With `-b`, softflowd puts the lower address first even if it sent nothing, so the stranger still got in. The counts now decide.

**Rejected.** Demanding a reply on every port would cut off all senders to syslog or statsd, and every UDP client of an exporter that sees one direction.

**What the fix broke.** An independent tester of the fix (a model) found two regressions, each of which cut true senders off. A syslog port that relays from its listening socket counted as one that replies, so a reply now needs a datagram
from that peer, in the same span or the one before (`Assembly.ADatagramFromTheServerIsAReplyOnlyIfItsPeerHasJustAsked`). And a reply on one host condemned the clients of another, whose exporter saw only what came in, so ports are
remembered by host (`ExportedClients.OfAHostWhoseExporterSeesNoRepliesAreAdmitted`).
That has a price, which the next tester (a model) found: a standby instance that nobody has asked looks the same, so a stranger dropped there is admitted (`KnownIssue.AStrangerAtAStandbyInstanceIsNotAdmitted`).
We kept it, since cutting true clients is worse. Untried: learn from any of a host's records whether its exporter sees both directions.

**A gap in the fix.** The same tester had the stranger recorded before the port's first reply. It was judged once, on arrival, and stayed a client. The mapper now remembers the outsiders for whom nothing speaks but datagrams to ports
that had not yet replied. One is taken back when it next goes unanswered, if all those ports have replied to others by then. One that sends no more keeps its day, since its server may just have been down.
Tests: `ExportedClients.ThatCameBeforeThePortsFirstReplyAreJudgedWhenTheyNextSend`, `ThatAreKnownOtherwiseAreNotTakenBack`. It costs up to 8,192 entries in each shard.

**Still open.** Such a stranger keeps its day if it is a host of the catalog, or if the mapper's state was loaded in between, as at a change of leader or the upgrade from 0.3.0. The saved state doesn't say why a client is listed, nor does a
host's entry, and a guess would cut true clients off. Storing the reason has not been tried. `KnownIssue.AStrangerFromBeforeThePortsFirstReplyStaysIfItIsAHostOrTheLeaderChanged` shows it.

On a port that never replies, a dropped sender's records are the same as a true one's, so both are admitted. Only the agent can tell. `KnownIssue.AnExporterCannotTellAStrangerAtAPortThatNeverReplies` shows it.

**Tests.** `ExportedClients.ThatGetNoReplyFromAPortThatRepliesAreUnconfirmed`, `Assembly.OnlyDatagramsFromTheServerShowThatAFlowWasAnswered`, `Resolve.AnExportersDatagramsSayWhetherAnyWasAnswered`,
`Sighting.AnExportersDatagramsAreToldWithTheirPortAndWhetherItReplied`.

**Cost.** A true one-way sender to a port that replies to others is listed but not admitted. The census uses a bit that 0.3.0 ignores. Each unanswered sender is an entry in its server's summaries, for every shard.
