# Replacing the key of a host set up by `init` adopted all its programs

State: fixed

**Found by** an independent tester of the changes to limits and keys (a model).

**How it showed.** After `revoke agent app` and `init --new-key app`, the host's sshd became a service, though the catalog had no rules. No release had this bug.

**Cause.** [An earlier fix](token-takes-rekeyed-name.md) began to record such keys in the catalog. Adoption still read any recorded key as a sign that the host had joined.

**Fix.** The record is marked if the host has never joined, and only a join takes the mark away. Adoption asks `HostKeys::HasJoined`.

**Cost.** The mark shares the field `key` with two digests.

**Test.** `Door.OnlyAJoinOpensAHostToAdoptionWithoutRules`.
