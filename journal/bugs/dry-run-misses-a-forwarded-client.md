# The dry run misses a call that a router's strict egress rules cut
State: open

**Found by** an independent tester of perimeters (a model), on real processes.

**How it shows.** An unlisted machine behind a limited router's bridge calls a service outside the perimeter, which records it. With `--egress --strict` the rules cut that call.
The dry run exits with 0, and the review list has no line for it.

**Cause.** The dry run tries egress rules only on calls from listed hosts. No record says which router forwards an outside client's calls.

**What we weighed, without building it.**

| idea | why not |
| --- | --- |
| Call every outside client of every service blocked, or offer each for review | Nearly all pass no limited host, so the answer would be wrong more often than now |
| Spare recorded clients under `--strict` too | An unclaimed address may be a container's, which `--strict` must limit |

A fix needs agents to record whom they forward for.

**Test.** `test_a_strict_dry_run_shows_the_cut_call_of_a_machine_behind_a_router`, expected to fail.
