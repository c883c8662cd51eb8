# Adopted containers on two hosts disputed one address

State: fixed

**Found by** reading the lookups, once every listening container had its own address in its lease. Before, only one that was dialed there had.

**Cause.** Leases were made for pods, whose addresses are unique in their cluster. Docker gives 172.17.0.2 to the first container of every host. Two such leases passed for an address that changes hands, so neither named its own host's calls. One alone named other hosts' containers too. And replies were to be held for that address, though a container's calls leave under its host's.

**Fix.** An adopted container's address now means what a listed one's does: its own host's container first, another host's only if no second host has one there, and never without the doubt that an unlisted neighbour may have it.

**Test.** `Adopting.AnAddressThatTwoHostsContainersHaveNamesEachOnItsOwnHost`.
