# A host's blast radius was only that of its services

State: fixed

**Found by** an independent tester of perimeters (a model), and by an independent tester of the clients (a model).

**How it showed.** `blast-radius filer` said that the map had no record of a call, though it listed `web -> 10.9.0.2 port 2049`, and two services failed with that host.
`blast-radius 10.9.0.2` answered for the service `redis`, since the host had that name too.

**Cause.** A host or site was turned into its services at once. An address was turned into a name, which was looked up again, services first.

**Fix.** A failure also holds the recorded calls to unlisted ports of its hosts. A known caller is hit as `seen` and passes that on; others are suspects or other clients. An address is always a host.

**Tests.** `BlastRadius.AHostOrSiteTakesPortsThatNoServiceLists`, `BlastRadius.AnAddressIsItsHostsEvenIfAServiceHasThatName`.
