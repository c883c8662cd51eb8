# Listing a container's address on one host cut callers at that address on the others

State: fixed

**Found by** an independent tester of the clients (a model). It was never released.

**How it showed.** The catalog listed `172.17.0.2:80` on one host. On another, the container at `172.17.0.2` was a proved caller of a local database, whose rules refused all 232 of its requests.

**Cause.** A caller is admitted from the unlisted addresses that its host has used. Three places took an address for listed if any host had a container there, though such an address means something only on its own host.

**Fix.** All three ask `Catalog::IsUnlistedSource`, which takes the host.

**Test.** `Resolve.NorAreItsCallsThatHosts` and `PerimeterTest.SoIsOneAtTheAddressOfAnotherHostsContainer`.

**Cost.** None was found.
