# A collector that took exports could not start on a kernel without IPv6

State: fixed

**Found by** a reviewer (a model), by reading.

**How it showed.** With IPv6 sockets refused, as under `ipv6.disable=1`, listening on an IPv4 address failed.

**Cause.** Every socket was an IPv6 one, bound to a mapped address.

**Fix.** The address in `listen` chooses the family.

**Test.** `Sockets.AnIpv4AddressNeedsNoIpv6InTheKernel`, under a seccomp filter. No kernel was booted that way.
