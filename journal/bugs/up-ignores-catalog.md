# `up --catalog` silently ignored the file from its second run on

State: fixed

**Found** by an independent tester of the operator's tools (a model). The file only founds a cluster, so a service added to it never appeared.

**Fix.** `up` says that the cluster keeps its catalog, and names `catalog apply`. Applying the file was rejected: running the same command again would
retire whatever had been discovered since. Only the tester's script shows it.
