# Any token takes the name of a host whose key was revoked and replaced

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** After `revoke agent db1` and `init --new-key db1`, an ordinary token gave another machine the name while db1 ran.

**Cause.** The catalog knew no key that `init` had made, and no known key was taken for no key.

**Fix.** `HostKeys` alone says who holds a name. A listed host always needs a token that names it. A check-in records any key that the record would otherwise misjudge, and a join under a listed name revokes the keys before it.

**What failed.** Recording every first key would make a version of the catalog for each agent of a new cluster, so a listed host's first key is taken for granted. The first draft also recorded a pod's key, on a node that had once been a plain host, which would have kept the next pod out. A key from an unknown join now keeps tokens out, but not pods.

**Cost.** A listed host that joins takes an entry in the list of revocations.

**Test.** `Door.NoTokenTakesANameThatInitHasGivenANewKey`, and the seeded `Procedures`.
