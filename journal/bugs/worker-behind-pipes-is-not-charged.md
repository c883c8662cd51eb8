# A worker behind pipes had 6% of its service's requests held

State: open

**Found by** a tester (a model), with default settings and no fault.

**How it showed.** A front passed each request through named pipes to a worker of the same `command`, which called six servers with `agent: false`. In a clock minute 6% of the requests met a held call, and some met two.

**Cause.** A process with no served socket, and no ancestor with one, [was taken for a job](../known-requests.md) that delays no request. The catalog's name for the service's program was used for proofs, and not for the charge.

**Fix, in part.** A process that has never answered now calls for the instance whose `command` is its process name, or whose front shares its cgroup where the catalog names a `unit` or `container` (`bpf/named_workers.h`). That instance pays, and the front's sockets are searched with the worker's.
Holding no call of a process that never answers would be sound, but would leave every job and consumer unproved.

**Cost.** A true job that has a service's name now gets only the holds that the service earns. It gets none while the process that last answered for the service is gone.

**Left.** A worker still passes for a job if the catalog doesn't name it, if it runs in another unit or container than the front, if its process name differs from its program's file name, or until the agent has seen the service's first answer.
`NamedWorkers.KnownIssueOneThatIsNotKnownByNamePassesForAJob` shows the first. The others need the agent's process to tell the kernel whose each caller is.

**Tests.** The suite `NamedWorkers`.
