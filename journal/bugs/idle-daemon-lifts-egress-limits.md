# An idle daemon lifted its host's egress limits

State: fixed

**Found by** an independent tester (a model), before any release had it.

**How it showed.** With a dnsmasq that nobody called, `perimeter --egress` wrote no egress rule for that host, and no warning.

**Cause.** Egress is limited only where every service is inside the perimeter. Once listeners came from the kernel's list, every idle daemon was an adopted service.

**Fix.** An adopted service with no client, and no call to a service, doesn't count, since the limits cut nothing that it was seen to do. A warning now names what keeps a host from being limited.

**Test.** `StoppedMember.AnIdleDaemonLiftsNoEgressLimitsAndABusyNeighbourIsNamed`.
