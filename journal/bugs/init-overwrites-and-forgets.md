# `init` lost an operator's edits, and didn't list all that it changed

State: fixed

**Found** by an independent tester of the operator's tools (a model), in four ways. A second run reset `page_tls` and `catalog`. A full disk emptied a
config, and the next run blessed the wreck. Only 30 of 61 changed folders were named. And after a run that failed half-way, the next listed 0 of the 7
nodes whose certificates had been replaced, so a leaked key stayed valid.

**Cause.** It assigned every path, wrote in place, and kept its list in memory.

**Fix.** It fills in only the paths that are absent, and never puts back a token that was taken out. Files are replaced in one step, under a lock, and
a config with no name is refused. Each folder is noted in the file `unlisted` before it changes, until a run has finished and lists them all. New
files aren't synced, as 1,500 hosts have 6,000.

**Tests.** `ClusterFolder.KeepsTheFilesThatAnOperatorHasNamedOrTakenOut`, and `AFailedWriteSpoilsNothingAndTheNextRunListsAllThatChanged`, which cuts
a write short with a limit on file size. The tester's script injects its fault by the config's path, which is no longer written to, so it now passes
without meeting one.
