# A host's address with its subnet's length admitted the subnet

State: fixed

**Found by** an independent tester who worked from public reports (a model), on 0.4.0. The line `address 198.51.100.37/24 -> ledger` admitted 256 addresses.

**Cause.** The parser cleared the host's bits in silence.

**Fix.** Reviewed lists and the catalog's `outside` refuse that form, and give both readings. Rules in force are still read as the kernel and Kubernetes read them.

**Test.** `AmbiguousPrefix.*`.
