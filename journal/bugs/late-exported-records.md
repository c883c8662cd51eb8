# Late exported records were thrown away, and their spans stayed complete
State: fixed, but for an assumption

**Found by** an independent tester of the inputs (a model). A single late record was already a known issue.

**How it showed.** With `delay_seconds: 10` and a UDP idle timeout of 20 s, every UDP record was lost for ever: 6 of 6 complete spans held none of 2 DNS calls a second, and a strict dry run exited with 0.
With softflowd's active timeout at 60 s, four in five complete spans lacked a busy kept connection. That connection was the door to a neighbour, so the map got a false `calls`.

**Cause.** Lateness was measured only for the first record of a TCP connection. Every other path into a sealed span returned without a word.

**Fix.** Every path says whether it was in time, and one place acts on that. `Parts` gives each record the time from which it brings news: its start, or the end of the last part if it repeats its start.
- A late record makes the delay grow: to 25 s in the UDP case, after which 0 of 6 spans lacked the calls. With the kept connection 0 of 40 did, and there was no false edge.
- If the wait would pass 8 minutes, spans are incomplete for twice the lateness, up to 2 hours. Spoiling only the open spans, as before, would leave complete ones between the records of a 30-minute active timeout.
- The record itself is stored, in a further piece that is marked incomplete, so queries and dry runs see it.

**Simpler rules that we rejected.** Counting lateness from the start of every record drives an exporter that repeats a connection's start to the longest delay and then to permanent doubt. Counting it from the last break of any kind hides
the second late record behind the break that the first one caused, so it counts from the last gap in the sequence. Records that waited for their template say nothing of the exporter's timeouts, and are left out.

**Retractions.** The spans that were sealed before the first late record came used to stay complete. No rule can prevent that seal: two exporters may have sent the same messages while only one still holds a record, and waiting for ever tests nothing.
We first thought that marking the span afterwards was useless, since the bets on it are made within seconds. But claims can be doubted. The collector now stores an empty piece with a fixed boot, which readers take to make the span incomplete. That needs no new field in batches, indexes or listings.
The detector reports it, and the `depends` edges of the host's services that were proved since then are stale, and are tested afresh. Until the late record comes, they stand. The grown delay outlasts a restart, so this happens once for each longer lateness.
Tests: `Assembly.ALateRecordRetractsTheSpansThatLackIt`, `Detecting.ARetractedSpanIsLost`. Flow records now [prove no edge](flows-give-an-unawaited-call-a-dependency.md), so a retraction has none to doubt.

**Since 0.3.1: no test until the delay is declared.** The collector can't learn an exporter's timeouts in time, but the operator knows them. An exporter without `delay_seconds` still has all its records stored, after 90 s, but its hosts are not reported as exported,
so the leader gives them no holds and holds no replies to them, and `status` says what to set. We rejected sealing its spans as incomplete or untimed: the first hides real loss from `export_spans_total`, and the second throws the starts away.
Test: `Assembly.AnExporterWhoseDelayIsNotDeclaredIsRecordedButItsHostsAreNotTested`.

**softflowd on a quiet host.** It reads its packets only when libpcap has filled a block. At 5 connections a second, its first export came after 32 s, whatever its timeouts. That may be why it seemed to leave spans of starts out.

**Tests.** `Assembly.LateUdpRecordsMakeLaterSpansWaitLonger` and the six after it, in completeness_test.cc.

**Cost.** Exporters with long timeouts are analysed that much later, and past 8 minutes not at all. A connection that has lasted is remembered for an hour after its last part.

docs/promises.md now states what is left as an assumption. We also weighed testing no new exporter for its first 8 minutes. That would catch a timeout which bites at once, but not one that first bites a day later, and every right configuration would pay for it.
