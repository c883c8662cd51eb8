# Versions start again if the collectors lose their disks too

State: an assumption, since nothing that survives could know

**Known** from the runbook, and repeated on real processes by an independent tester (a model). With every controller, etcd member and collector empty,
the cluster starts as new, from version 1.

**Fix.** An agent that has had plans says so to its collector, and controllers found no cluster then. They ask for `restore` or `start-afresh`. No number is taken from the agent, since one host's word for
a term or a version could push those up for good. A file in its data folder, named after the cluster's authority, makes that outlast its own restart.

An agent that came after the founding went unheard, so exempt services were held with no warning. It now says the term of its first leader. If that is before the cluster's founding, experiments pause once, and `status` says why.
Its host may be held for the second or two that this takes. An agent whose file is from 0.4.0 knows no term.

**Why nothing else can tell.** Each server starts from its folder, which `init` wrote and which it may not change, and an empty disk. That is, byte for byte, the
first day. Any rule that refuses here also refuses a new cluster. Nor can it wait for an agent, since a new cluster must serve before it has any.

**What failed.** That argument leaves out the clock, which does differ. So we tried numbering a new cluster's versions from it, two for each second, as `restore` does. On real processes every disk was emptied, and version 1050974 was followed by 1051009.
But that map was empty, and `ripplemap map` printed it and exited with 0. Without the change, the same command refuses it, since its number is lower. The fall is the only sign of the loss that a client has, so we took the change out. It would also end the first version of 1, which users' programs expect.

**Weighed.** An explicit command to found a cluster would break the
documented steps, in which nodes start in any order.

**What is left.** The command line keeps the highest version that it has seen, and refuses lower ones. `restore` then numbers the map above anything
that the lost cluster can have used, from the time alone. An independent tester of `restore` (a model) passed that bound with `start-afresh --after 5000` between two losses: 5001 was followed by 1028.
So `restore` also sends the highest version that its own command line has seen (`Recovery.ARestorePassesAVersionThatOnlyItsClientRemembers`). If that user never saw it, nothing knows.
`start-afresh` had the same gap, and now sends it too (`up_test.py`). And a cluster that had begun again by itself counted as sound, so with no backup nothing could raise its numbers. `restore --without-backup` now does, from a command line
that has seen a higher version (`Controllers.ARestoreRenumbersASoundMapThatIsBelowWhatItsClientHasSeen`).

**Cost.** Emptying every server on purpose, while agents run or start with them, now needs `start-afresh`.

**Tests.** `Controllers.ARunningAgentTellsOfTheLossOfEveryServersDisk`, `AnAgentThatComesLateToAClusterWhichLostEveryDiskPausesIt`, `Spooling.*`, and, expected to fail, `KnownIssue.VersionsGoOnAfterEveryServerHasLostItsDisk`.

docs/promises.md now states what is left as an assumption.
