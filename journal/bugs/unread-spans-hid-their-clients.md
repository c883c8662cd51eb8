# Spans that could not be tested were never read

State: fixed

**Found** by independent testers of perimeters and of the core (models), in three ways:

- An agent was restarted. Of 39 recorded clients, the 9 in its two incomplete spans were cut off.
- A host was cut off from its collectors for 130 s, and then delivered everything. All but the last 60 s of that never reached the map.
- A host's clock was 15 minutes slow. None of its records was ever analysed.

**Cause.** The detector looked only for what it could test. It skipped incomplete spans, and looked at most 10 minutes behind its own clock. While a host was silent it looked only at the last minute, so the newest part of a backlog was analysed first, and the cursor jumped over the rest.

**Fix.** Each span that has records is read, in order. One that is incomplete, or over 10 minutes behind its host's newest, gives sightings alone: no evidence, rate, complete time or licence to hold. An incomplete span is waited for until a later one is sealed, or its host has been silent for 10 minutes. When records turn up beyond a gap, the gap is searched again first, up to a day back. Once a minute the collectors are asked how far the lagging hosts have got, which finds a slow clock. The mapper dates traffic by when it hears of it.

**Wrong guesses,** caught on paper. Taking any unsealed span older than 10 minutes as abandoned would read a slow host's current span before its end. Searching a day again each minute never ends: at ten windows a second, a day takes 144 s. So a search far behind the host's newest span is final.

**Tests.** `Detecting.AnIncompleteSpanStillTellsWhoCalled`, `TheLastRecordsOfADeadAgentAreReadInTheEnd`, `ABacklogThatComesLateIsAnalysedFromItsStart`, `ABacklogTooOldToTestStillTellsWhoCalled`, `AHostWithASlowClockIsAnalysed` and `Clients.OfAnIncompleteSpanAreListedButNotCounted`.

**Cost.** A host that was off for a day is analysed up to 2.5 minutes after it returns.

Records that come after their span was read are [another bug](records-behind-the-cursor.md).
