# `diff` and `why` overlooked how old a wait or a test was

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A day after a caller stopped waiting, the map marked the wait stale, but `why` said "The answers of app wait for db", `diff` had no change, and exports showed it as fresh.
A backward `diff` called an edge `removed` by a test 74 minutes older than its proof. `diff A.json B.json` took two different maps of version 1.
Smaller: `why X X` denied a seen call between replicas, and the API's `limit` didn't cut `failed` or the unknowns.

**Cause.** Only the blast radius read a wait's own staleness. `diff` took any removal of the pair. The check of versions was only in the code behind `--map`.

**Fix.** `why`, its table, `diff` and both exports show a stale wait, and `diff` lists one that vanishes. A removal counts only if it is no older than the last proof. Both ways to name files share one check,
though `diff` takes two maps with no number. `coverage` and `status` still count stale calls only.

**Tests.** `Staleness.*`, `Replicas.ACallBetweenThemIsSeen`, `BlastRadius.TheLimitCutsTheFailedButNotTheirCount`, and `test_diff_refuses_two_files_of_one_version` in `tests/operator/commands_test.py`.
