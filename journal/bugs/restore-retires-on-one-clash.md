# One clash between two catalogs made `restore` retire all that only the backup had

State: fixed

**Found by** an independent tester of the operator's tools (a model). Every server lost its disk, and an operator added a service to the new cluster's first catalog. The backup had a rename and five more services.
`restore` retired the five, undid the rename, and said nothing.

**Cause.** If the union of the two catalogs was refused for any reason, the later one was taken alone.

**Fix.** Entries are joined one by one, so a clash costs only one of its two entries, and `restore` names that. The later catalog's entry stays, unless the earlier one has retired it.
Then it is probably left over from `init`, and gives way. Budgets pass to whoever keeps the port.

An independent tester of that fix (a model) found two gaps. An entry that had only changed since `init`, by a second instance or a new address, went back to `init`'s without a word, since names alone were compared.
Now an entry that the new cluster has not changed since its founding gives way to the backup's, and one that both have changed is named.
We first took the controller's catalog file for the founding one. Another tester edited that file and applied it, and `restore` undid the edit. The founding catalog now comes from the archive.
And budgets passed on only between different clusters, so after a restore onto old disks an exempt service was held under its other name. They now pass on wherever the settings have forked.

**Tests.** `JoinCatalogs.*`, `RecoverSettings.*`.
