# A container's address in the catalog got a floating address's client cut

State: fixed

**Found** by reading, and repeated on real processes.

**How it showed.** A client called a service at a second address of its host, which had no agent. The rules spare such a client, with a warning. But if the catalog had another host's container at that address, on any port, they cut it.

**Cause.** A call to a private address on a service's port may lead to that service, unless the address is some host's. A container's address counted as its host's, though any host may use it.

**Fix.** Only a host's own address, or the caller's own container, rules that out. The match by port stays, since it claims no call: it makes a suspect, and spares the caller at that one socket.

**Test.** `BlastRadius.AnotherHostsContainerDoesNotRuleOutThatAnAddressLeadsToAService`.

**Cost.** A call to an unlisted port of a listed, routed container now gets a suspect and a `NOT GUARDED` warning for a service with that port number, as one to an unlisted container does.
