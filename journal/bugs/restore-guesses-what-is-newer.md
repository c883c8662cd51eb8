# A restore retired services, loosened the false rate, and used numbers again

State: fixed

**Found** by an independent tester of the operator's tools (a model), in six ways. After a total loss, `restore` retired every service added since
`init`. It reset a false rate of 1e-6 that etcd still held to 1e-4. A second restore gave version 1032 after the first had given 1202. Revisions were
used again, so a late resume undid a new pause. After a leader's clock had once been two days ahead, collectors refused every plan. And one damaged
old release let it replace a live map without `--replace`.

**Cause.** It merged field by field, took whatever the cluster had for newer than the backup, even the catalog that it was only founded with, and
guessed numbers from the backup's age while the collectors knew them.

**Fix.** Settings carry their cluster's origin. Of two with one origin, the higher revision wins whole. Those of a cluster that began anew can only
tighten the backup's. Catalogs are joined: the one applied later decides shared names, and an entry is retired only if that one lists it as retired.
Version, revision and term each pass what the collectors have seen, and a leader that meets a higher term resigns, so that the next one passes it.

**When nothing remembers,** the version is bounded by two a second since the cluster's first version, and not since the backup. All backups then give
about the same number at one time, so a later restore passes an earlier one.

**Wrong guess.** At first a restore took the backup's origin. Restoring the right backup after a wrong one would then have kept the wrong one's
settings, which had the higher revision.

**Tests.** The suite `Recovery`, and `Controllers.ASecondRestoreIsNumberedAboveTheFirst`.

**Cost.** A restore jumps to about 63 million versions for each year of the cluster's age, which lasts 50 years. Catalogs are ordered by the times
at which they were applied.
