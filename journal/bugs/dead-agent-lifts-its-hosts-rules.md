# Ten minutes after an agent died, `perimeter --out` lifted its host's rules

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** An adopted database served on after its agent died. Eleven minutes later the command exited with 0, and replaced that host's file with one that guarded nothing.

**Cause.** The instance ends after ten minutes of silence, and a host with no instance was taken to have left. So was one whose replica had only stopped.

**Fix.** The service's footprints tell where it has run. It has left such a host only when that is retired or has no address, or other services have its ports there. Until then the host's file stays, unless `--host` names it, and its silence is the risk `silent`.

**A second fix.** A host that runs another member gets a new file, which lacked the stopped one's ports. The file now guards the footprint's TCP ports at every address of that host, unless another service has one, or an unlisted program has answered calls there. We first meant to refuse such rules until the operator accepted them, but a service that has moved for good would then have needed that for ever. Guarding a port where nothing listens costs nothing.

**What that missed,** by an independent tester of it (a model). A replica's own calls from before its adoption passed for an unlisted program's, so only calls that go on count now. An unlisted program that is called less than once a minute is then cut. And a helper such as `curl` left an instance with no port, which passed for the replica. Both have unit tests, but were not run again on real processes.

**What those left open.** A neighbour with the same port at another address was taken for the replica's successor, since a footprint had no addresses. UDP ports were not guarded either.

**The last fix** is [one table of instances](../one-table-of-instances.md). Silence ends no instance, and a stopped one keeps its sockets with their protocols and addresses.

**What that missed,** by an independent tester of it (a model). It asked whether the service ran on the host, and not whether the row's workload did. So the stopped unit of a blue-green pair was unguarded beside the running one.

**Cost.** A host that is gone for good needs `--accept silent` until `ripplemap retire` names it. A file that is kept admits no new client.

**Tests.** `StoppedMember.*`, `StoppedMemberBesideAnother.*` and `Adopting.SilenceEndsNoInstanceAndPutsOnlyItsHostInDoubt`.
