# An export to two collectors was printed twice
State: fixed

**Found by** an independent tester of the inputs (a model), following the guide's advice. `flows query` printed 500 lines for 250 connections, and a dry run counted 500.

**Cause.** Each collector seals its own piece of a host's span. The detector picks one, but queries visited all.

**Fix.** Queries read a span's exported pieces with the complete ones first, and leave out what an earlier piece had. Picking one piece, as the detector does, would lose records when both are incomplete, and the late ones that are stored beside a complete piece.

**Test.** `Reading.AQueryGivesOnceWhatSeveralCollectorsSealedFromOneExport`.

**Cost.** A set of one host's records for one span, only where it has several pieces. If one collector has a span timed and the other only counted, a connection shows in both forms.
