# The collectors that witnessed a version, and those that vouched for a takeover, could be in different sites

State: fixed

**Found by** two testers (models), one of the core and one of the operator's tools.

**How it showed.**
- In three sites, north was cut off and west's collectors were down while versions 3 to 5 were published. East then lost power, and west's controller came back on an empty or old disk. The cluster served a new version 3, and the confirmed catalogs were gone.
- With two controllers in east and one in west, east alone confirmed an exemption and published versions. After east was removed, west served version 2, and the exempt service was held.

**Cause.** A version needed half of the collectors of any one site, and a takeover most of all collectors, or half of any site. Those quorums meet only if there is one site, which is all that the simulation has.

**Fix.** A version or a change of the settings needs half of the collectors in each of two sites. Where etcd is empty and a replica is away, a takeover needs most of the collectors in all sites but one. What every replica has needs no such witness, so one site's collectors still do while all controllers are up, as in a restore. A pause still needs only one site.

**A regression, mended.** A tester (a model) put collectors in two sites and a third controller elsewhere, as is usual with two data centres. Losing one site then stopped all versions and commands. In that layout one site witnesses, and the rare takeover after etcd's loss must hear both.

**Options that lost.** To refuse only beside an empty disk would have cost nothing in calm, but an old disk looks like a sound one. To demand replicas in both of two sites would let one machine stop all publishing, which is why that rule was dropped before.

**Cost.** Publishing waits for a second site's collectors. It stops while a controller is away and only one site's collectors answer, which now includes a cut between the only two sites. With one site, a takeover after etcd's loss with a controller away needs over half of the collectors, and not just half.

**Tests.** `Testimony.WhateverWasWitnessedIsKnownToAnyoneWhoHasHeardEnough` tries every set of collectors in up to three sites. Also `Succession.WithAReplicaAwayAndEtcdEmptyItMustHearAWitness`.
