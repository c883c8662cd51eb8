# Two virtual machines on one host count as two machines

State: fixed

**Found by** reading the promise that two copies on one machine are one copy. Collectors in two guests of one host have different addresses and boot IDs, so a batch can be acknowledged with both copies on that host.

**Why it stays.** A guest can't see its host. Its firmware's identifiers are its own, and the processor's model and the hypervisor's name are the same across a fleet, so counting by those would merge separate machines and refuse all records.
Two guests on one host and two on separate hosts can present the very same facts, so no rule inside them can be right for both. Only the operator knows, and the `machine` setting says it. Every vote and quorum heeds that setting.

**Test.** `KnownIssue.VirtualMachinesOnOneHostAreOneMachine`.

**Since then** a collector in a guest [refuses records until the hosts are named](../asking-the-operator.md) (`Guests.*`, `MayShareAHost.*`).

The check at first asked for proof of being a guest, which only x86 gives. It now asks for proof of not being one, so other processors always need the names. It was tested with ARM's form of `/proc/cpuinfo`, not on ARM.
