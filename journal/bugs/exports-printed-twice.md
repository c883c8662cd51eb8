# An export to two collectors was printed twice
State: fixed

**Found by** an independent tester of the inputs (a model), following the guide's advice. `flows query` printed 500 lines for 250 connections, and a dry run counted 500.

**Cause.** Each collector seals its own piece of a host's span. The detector picks one, but queries visited all.

**Fix.** Queries read a span's exported pieces with the complete ones first, and leave out what an earlier piece had. Picking one piece, as the detector does, would lose records when both are incomplete, and the late ones that are stored beside a complete piece.

A tester (a model) later saw one record twice after a clean stop. One way to that is an exporter that repeats a connection's start a little differently in a later record. One run merges starts within half a second, but a stop puts the two in different pieces,
and the query compared them exactly. It now allows the same half second. Starts on either side of a span's end are still given twice.

**Tests.** `Reading.AQueryGivesOnceWhatSeveralCollectorsSealedFromOneExport` and the one after it.

**Cost.** A set of one host's records for one span, only where it has several pieces. If one collector has a span timed and the other only counted, a connection shows in both forms.
