# Calls that an operator had spared were held

State: fixed

An address that could be an exempt host's is now held only if the plan vouches for it, or if it was calling before that host last told its addresses: see [which clients may be held](../which-clients-may-be-held.md).
Tests: `UntoldAddressTest.*`, `Plans.SaySinceWhenAnExemptHostHasNotToldItsAddresses`. The notes below are of the earlier fixes, each of which added to the list of spared addresses.

**Found by** an independent tester of the agent (a model).

- An exempt service in a bridged container called a neighbour on its host, and 31 of 1,842 calls were delayed. Only the catalog's addresses were spared, and the call came from 172.17.0.2.
- With `ignored_interfaces: [lo]`, 20 of 1,193 local calls were held. Loopback was always watched, and only a comment said so.

**Fix.** On a host with an exempt service, every client on that host is spared: whatever comes over loopback, from a local address, or from an address that the programs have seen leave a container. With `lo` ignored, nothing is held there.
It is still recorded, because a local call that nobody sees could make a neighbour's call look like the service's own. Refusing the setting would have stopped agents that start today.

**Tests.** `ExemptHostTest.ItsContainersCallsAreSparedAndOthersAreNot`, `IgnoredLoopbackTest.IsCountedButNeverHeld`. The tester's cases have no delay in 3,063 and 2,419 calls.

**Addresses that the catalog lacks.** Other hosts knew an exempt caller only by the catalog, and held its calls from a second or floating address. Now its agent reports its interfaces' addresses, and the leader adds them to every plan.
A host ignores those that it has itself, such as Docker's 172.17.0.1. Tests: `AgentProcessTest.AnExemptHostReportsItsAddresses`, `Plans.TheAddressesThatAnExemptHostsAgentFindsAreSparedToo`.

**A restart forgot them.** A tester of these fixes (a model) stopped the exempt host's agent, and then restarted the collectors and the controller. 15 of its calls were held, since all of them had the addresses only in memory.
Now the head keeps them, and a new leader starts from those. That adds a field of up to 32 KiB to the head: about a thousand hosts. Holding no request anywhere until each exempt host has reported would have let one dead agent stop most experiments.
Test: `Sharding.ANewLeaderSparesTheAddressesThatAnExemptHostsAgentHadFound`.

**Containers.** The agent also reports the addresses from which its containers have called, up to 256 with its own. Test: `AgentProcessTest.AnExemptHostReportsTheAddressesFromWhichItsContainersCall`.
At first other hosts then spared their own containers at those addresses too. We took that for a small cost. An independent tester of the fix (a model) showed that one exemption stopped all holds between the containers of every Docker host.
Next, a host ignored every spared address from which its own containers call. Another tester showed that this held an exempt service whose listed host is such a container.
So the plan now says which addresses were only found, and just those give way. Test: `ExemptHostTest.AContainerIsSparedAtAListedAddressButNotAtOneThatAnotherHostFound`.

**What was then left.** A new address was spared only after a few seconds, and a host without an agent reported none. We thought that sparing unlisted addresses would end all holds on requests from outside.

**Over 256 addresses.** Such a host reported none of its own. It now reports as many as a plan can list, and with more no request is held anywhere. `AgentProcessTest.AnExemptHostReportsItsAddresses` failed before that.
