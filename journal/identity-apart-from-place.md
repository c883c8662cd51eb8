# Identity apart from place

## The problem

The catalog said both which services there are and where each runs, and any change made a version. On real Kubernetes one rollout spoiled the map: [the last repair](an-address-is-no-identity.md) stopped the false edges, but only by stopping all proofs until an operator edited the file.
A controller that kept that file up to date would have been no cure. A version resends every plan, and a service that loses a socket has its edges doubted and its tests dropped, since a move can't be told from a correction.
Detectors keep 16 versions, which at 1% of 11,000 instances a minute would be 9 s of history. And a CronJob's pod can end before the API shows its address.

The wrong assumption was that **where a service runs is part of what it is.**

## The design

The catalog gives a source's service only an ID. All else is in the leases, which go by names, so that they can come before the catalog and survive a restore that renumbers it.
`Catalog` became a view of one version (`ListedCatalog`, the old class) and of the leases at one time. So `HostsOf`, `FindServer` and their callers stayed as they were, and "the file wins" is the order of two lookups.

Each choice below was weighed by reading, unless it has numbers.

| choice | rather than | why |
| --- | --- | --- |
| Labels, budgets and ports are in the leases too | In the catalog's entry | `helm upgrade` changes a version label with every rollout |
| A caller is named by the UID in its cgroup | By its address | The UID is known before the pod runs, and is right at any time. It needs no lease of an address, so it names a job of one second |
| The UID is read from the memory controller's cgroup too | Only from the unified one | With cgroup v1, a pod need not be in the unified hierarchy at all |
| A plan names a UID, and the agent finds its sockets | A plan of sockets, and a check of the UID | Pods often declare no port. And what can't be found can't be held, so there is no check to forget |
| One entry in the plan for each service, which the agent splits | One for each pod | Shards' shares, relays and tests all go by host and service, and only the budget is a pod's own |
| An address that two services had in a span names neither | The later lease wins | A pod's start is earlier than its address, and its end is seen late. The cost is one span of calls to one address |
| Detectors wait for the source | They name at once, and take it back if need be | Evidence can't be taken back, but by dropping whole tests |
| Leases are stored only with versions of the map | A file of their own under the head | Backups, repairs and restores needed no new code, and old versions are the history for `flows query`. A new leader may lack the last 15 s, which it marks as a gap |
| Exempt pods are spared by address | By host, as listed services are | Every node runs kube-proxy, so nothing would ever have been held |
| A reply rule names its callers' pods | All of the client host's addresses | Any pod's start would have changed the plans of all that node's callees |

### Copies that share

A span needs the leases of its time, and threads read them while they change. `SharedTable` is a hash table in 512 parts, whose copies share the parts that neither has changed. The same sharing finds what changed.
Leases keep their times in the index, so a span's view is two pointers and a period.

We timed it against the alternative, which is to index a catalog that lists every pod's socket again. These are CPU times of three runs on a loaded machine, for each process that keeps a copy.

| | 11,000 instances | 110,000 |
| --- | --- | --- |
| One replacement as a catalog version | 18 to 24 ms, 0.57 MB | 244 to 337 ms, 6.1 MB |
| **One replacement as leases** | 0.025 to 0.036 ms, 262 bytes | 0.065 to 0.099 ms, 266 bytes |
| All leases, for a new leader | 35 to 52 ms, 1.5 MB | 500 to 680 ms, 15 MB |
| A new catalog version, with the leases indexed again | 43 to 62 ms | 660 to 960 ms |
| Memory, without ended leases | 15 MiB | 148 MiB |

## What churn costs

Each pair of runs has the same mesh and seed, with and without `--replace 0.01`. Every move is to a host that the service never had, whose analyzer has learned nothing of it, and whose budget starts empty.
No version of any run had a false claim, or removed a true one.

| found | of | at rest | 1% a minute |
| --- | --- | --- | --- |
| **4,000 services, 15 minutes:** `calls` | 22,415 | 12,139 | 12,140 |
| due calls | 10,269 | 9,290 | 9,273 |
| `waits` | 21,376 | 1,325 | 1,317 |
| `depends` | 64,715 | 624 | 596 |
| **120 services, an hour, three seeds summed:** `calls` | 1,554 | 1,228 | 1,213 |
| due calls | 929 | 880 | 880 |
| `waits` | 1,485 | 270 | 249 |
| `depends` | 3,350 | 320 | 328 |

The large mesh is `generate --services 4000 --hosts 1500 --rate 400000 --seed 3402`, with 1,649 moves among 10,991 instances. That is one seed, and a fifth of the load of our earlier runs of that size, since each took 21 CPU minutes.
It ran on the code of a8d0669b, but for other areas' changes. The small ones are seeds 3411 to 3413 of `--services 120 --hosts 45 --rate 30000`, with about 200 moves among 335 instances.
They lost 0.8, 1.0 and 1.1 points of `calls`, so that loss is real, and all of it is in rare calls. Our guess is the lag law, which a host's analyzer learns and a move discards. We didn't test that, and didn't simulate a day.

### Rates

Hosts count over different periods, so just after a move both instances are counted, or neither. We compared each edge's rate in six versions with that of a run at rest, on a steady mesh of 120 services with 5% moves a minute.

| | unknown | within 10% | off by up to 25% | further off |
| --- | --- | --- | --- | --- |
| Another run at rest | 0 | 979 | 20 | 0 |
| The sum over present and former hosts | 72 | 872 | 34 | 15 |
| Unknown for 100 s after a move (d3d41b0f, deleted) | 231 | 738 | 23 | 1 |
| **One window for all hosts** (`mapper/service_rate`) | 0 | 978 | 15 | 0 |

## Wrong guesses

- **That a pod's calls belong to its node.** The table of seen calls drops a retired host's rows. An autoscaler retires nodes all day, so a nightly call would have left the map, and a policy would have cut it. Rows of pods now stay.
- **That the leases know every host that matters.** The review first looked for a service's calls on the hosts of its last hour. After a day without records and a move, a rare call would have been removed for silence. It now looks wherever the table has its rows.
- **That a restore needed no change.** A new cluster's sources adopt the backup's names first, and the later entry won, which retired the file's. Sources' entries now take no part in that contest.
- **That an address in dispute names nobody.** Its node's range still gave a host, from whose own cluster the address had a name. A test of two clusters with one range found that.

## Two workloads that passed for one

Pods now go by UID. For plain hosts, the agent read the first 512 bytes of a command line, and the script or main class comes last.

| way | why not |
| --- | --- |
| Read `/proc/PID/cmdline` | The agent knows tasks and not PIDs, and may see no other process there |
| Copy up to 128 KiB when there is room in the ring | A program would have one name or another by the load, and be a stranger to itself |
| Copy both ends | The script is in the middle if its own arguments are long too |
| **Abridge in the kernel** | Built. It keeps 32 and 95 bytes from the ends of a long word, and the last of a run of options, up to 2 KiB |

The expected failure in `tests/stack/workloads_test.py` now passes, with 200 options and with one word of 35 KB too. Saved tenants whose script was unknown are forgotten once, in format 2.
Two containers without names that both run `node server.js` still pass for one. Nothing that the kernel shows both tells them apart and survives an upgrade. [Later](namesakes.md) such a newcomer was put in doubt.

## The time before a lease

A lease comes some seconds after its instance's first packet, and 20 s after an adopted program's. Three bugs came from treating that time as if it had no instance.

**Calls kept the program's name for a day.** A lease now has the name under which its records were listed, and rows get today's names when they are drawn, as callees always have.
We first renamed the rows themselves, and dropped that before it ran: a program's row is in its host's shard and a service's calls are drawn by another, so a call made only at the start would have left the map.
So the host's shard now sees each summary's calls, and drops the program's row once its service has made the same call. A service that only a port names, such as one of two `python3`, is just a suspect until then.

**A new exempt pod's calls could be held.**

| way | why not |
| --- | --- |
| List the addresses that may be held | Every pod's start or end would change every plan |
| Spare a node's whole range while an exempt pod starts there | It is still a race, and not every node tells its range |
| Mark an exempt pod's packets at its own node | It changes users' packets |
| **A pod holds a client's requests only once it has known that address for 20 s** | Built, in `bpf/new_pods.h`. It needs no message, and 20 s is more than a source may lag before all holds stop |

The cost is that a client which lives for under 20 s, or opens a new connection less often than every 30 s, has no request held. Its replies still can be, since those rules name known pods. We didn't measure that on a sparse estate.
The outside check found that a node's own address was spared only on other nodes, and that an annotation on a bare ReplicaSet was never read. Both are mended.

**A rule exempted a program only once it was adopted.** An exemption that names a host now spares that host at once. For the others, an agent reports its newcomers from their first span.
No agent can know of a program before it runs, so a few seconds are left. An exemption that fits nothing is now a problem in `status`, which also covers rules that came through the API.

## Jobs, and a source that lags

Jobs with a new name for each run filled the catalog, and none lasted long enough to be proved. Reusing retired IDs would have given old rows and evidence to a stranger. The name now loses its run's number or hash, which mends both.

We meant to have each host wait only for its own source, and didn't. Any host may call a pod, and a healthy watch is already 6 to 10 s behind by design: 3 to 6 s for its rounds, and 3 s for the kubelet.
A host that didn't wait would have all such calls in doubt. Waiting only for that usual lag would gain 5 s, once for each outage.

## Still open

- Each shard and each detector keeps all the leases, and a new catalog version indexes them again. At 110,000 instances, a controller's shards should share one copy, and a version that only adds names should keep the index.
- Every workload has an ID for ever, so namespaces that are made for each pull request fill the catalog.
- The simulator hands the analyzers named records, so it tests neither reused addresses nor a source that is behind. Unit tests and the lab do.
- The collectors place exported flows without the leases.

## Flow exports

Collectors have no leases, so I read each step of their placement for a way to a wrong name. Names are given later, by the leases of the record's time, so a call to a pod is right. One step was unsound:
a collector takes a host with one listed service to have no other, and it drops the calls among pods. A pod's masqueraded call could then be proved as the listed service's. I did not reproduce a false edge.
Sending leases to every collector would make their work grow with the estate. So the reader, which has them, lists such a host's exports and makes no channel of them (`Pods.ANodesExportsAreListedWithNoCallerAndProveNothing`).
