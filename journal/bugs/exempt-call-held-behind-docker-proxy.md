# An exempt service's calls were held as docker-proxy passed them on

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** An exempt unit called a published container over IPv6, which Docker passes on by a proxy. The container's agent made 41 holds in 90 s, with no other caller.

**Cause.** Calls are spared by their address, and the proxy's have the host's own.

**Fix.** A host's calls to its own containers are spared for 2,000 s after an exempt client's last message to or from that host. That message comes ahead of the proxy's, so no first call is held. It needs no program's name, so it covers other proxies too.

**Rejected.** Sparing those calls whenever any exemption exists would end the tests of every container that is published on loopback, on all hosts.

**Cost.** On a host that an exempt host calls, a container gets no holds on that host's own calls to it. Each new flow that a host serves takes one more lookup.

**Test.** `ExemptHostTest.AHostsCallsToItsContainersAreSparedOnceAnExemptClientCallsIt` failed before the fix.
