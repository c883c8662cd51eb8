# Rules that were written while a container was stopped left its own address open

State: fixed

**Cause.** A container had its address only while it ran: an adopted one by its lease, and a listed one by a row that was cleared at its stop. That was meant to spare the next container at the address. So rules from that time guarded only its published port, and it came back unguarded.

**Fix.** A stopped container keeps its last address until another workload is seen there, as a stopped program keeps its host's ports. An adopted one's row takes the address over when its lease ends.

**Cost.** An adopted container that stays stopped for long enough to lose its lease makes a version of the catalog then, and another when it is back. A new container that takes both the address and the port is guarded as the old one until the rules are written again, as it already was under rules from before the stop.

**Left.** A container that comes back at another address is open there until the rules are written again. Guarding its port on the whole bridge would cut its neighbours with the same port.

**Tests.** `Adopting.AContainerHasTheAddressOfItsWorkloadUntilAnotherIsSeenThere` and `StoppedMember.IsGuardedAtItsContainersLastAddress`.
