# Rules were written though they warned that they were wrong

State: fixed

**Found by** a review of the design (a model).

**How it showed.** `perimeter` printed `MAY CUT` or `NOT GUARDED` on standard error, wrote the rules and exited with 0, so a script loaded them. A silent host inside got only a note. `--against` exited with 0 if clients only lost access.

**Cause.** A warning was a string, and nothing acted on it.

**Fix.** Each such warning is now a `Risk` with a kind, and the check that waits for doubts also waits for `--accept`. There are eight kinds, so that a script which accepts one still stops at the next. A comparison fails on any change. Hosts no longer share a file if one has a called, unlisted program on a port that another guards.

**What is left.** [A map that is under a day old](young-map-cuts-a-daily-client.md) may lack a nightly job.

**Cost.** Scripts that write such rules must say `--accept`.

**Test.** risks_test.cc, and `test_a_reviewed_list_makes_strict_rules_whose_new_clients_are_shown`. The first was seen to fail with the fix undone.
