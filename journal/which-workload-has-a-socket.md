# Which workload has a socket

## The problem

Up to 0.5.0 the agent knew a process only once it had sent a packet, and tied each listed socket to its first answerer, one socket at a time. Independent testers (models) showed six faults on real processes, and three more were known:

| what happened | the wrong assumption |
| --- | --- |
| An idle standby was no instance, so its host's rules guarded nothing | A server sends packets |
| A UDP program on a TCP service's number was proved as that service | A port's two protocols have one program, and so need no check |
| An exempt unit that shared a port by `SO_REUSEPORT` was held | A socket has one workload |
| A library's socket pair broke a rule, and stopped the holds on local callers | Every connection is a call |
| A call through a sidecar's redirect was missing from the map | The translated socket is the better name |
| A floating or redirected address, or a container's idle published port, had no process between requests | Only this span's traffic ties a socket to a process |

## Finding idle servers

| option | why not, or what it costs |
| --- | --- |
| `sock_diag` in each network namespace, which was the plan | Rejected by reading. It names no process, and `setns` needs `CAP_SYS_ADMIN`, which the packaged unit lacks |
| `/proc/PID/fd` | Rejected by reading. The unit hides other users' processes |
| A BPF task iterator | Rejected by reading. It shows only the reader's PID namespace, and the chart's pod has its own |
| A BPF program that walks the list of tasks, 64 at a call | Chosen. It needs no new right, and reuses the inspection of a process's files and the report of a sender |

The walk keeps a process only if its namespace is the host's, or has a veth whose other end the agent watches. It reads a container's addresses from that device. A sweep rests 500 times as long as it took, for 1 to 60 s.

BPF can't read another process's arguments without sleeping, so a swept server has no command line. An empty one matches any, so such a server never becomes a tenant, or it would let every stranger in.
Nor is it held under a lease until it has sent something, since an exemption may name its script. Runtimes such as conmon bind a published port only to reserve it. They had never been seen, and would now have been a second workload, so the sweep leaves them out by name.

A catalog's draft first got every idle listener, sshd among them, and a test of the drafts objected. It now gets an idle instance only beside a busy or known one of the same name. Adoption takes them all.

## One number, two protocols

Keeping the `/tcp` of a service's only port mended the tester's case by itself. For a bare port, the first try made the UDP program a stranger. That was sound, but a stranger stops all proofs of the service: in the tester's scene with a bare port, nothing was proved in 150 s.
The second try has a milder doubt. The UDP socket is no service's and is not held, and the service's own calls are proved. Calls to the service are not, since a caller's host still takes its datagrams for calls to it. Narrowing the catalog's entry would end that too, and was not tried.
The rule first covered a service that lists `53/udp` and `53/tcp` too. An older tester's scene, with a process for each, then lost its true client, so only a bare port has it.

## Two workloads on a socket

The agent compares the running servers' sockets ten times a second, and holds nothing where two units, containers or pods have one. The kernel also counts a port's sharers, so a newcomer is spared from its first connection.
`coverage` had called the rightful program the stranger because the two owners' records were merged under the first name.

## Sockets that are learned from the workload

An earlier fix let a shared address stay with whoever had answered under it, and [a stand-in stayed the service](bugs/shared-address-redirected-to-its-port.md). Now each name has a fact that ends it:

| name | ends |
| --- | --- |
| A floating address | When the host no longer has it |
| An address that a rule leads here | 15 s after its last answer, as no fact shows the rule. A process that also answers for unlisted foreign addresses is a transparent proxy, and never gets it |
| A container's published port | When another workload answers there |

The first draft let a floating address that had just left pass for a redirected one, which an existing test caught. It also gave a published port to every container that looked like its tenant, so two with one command line had both services, and nothing was proved of either. A container now needs a name or an ID, and gets no port that traffic has shown to lead to another.

We had hoped that this would replace most of the table of tenants. It doesn't: that table is the binding, and its rules for namesakes each answer a false edge that a tester has shown.

## Socket pairs

Dropping pairs when records are read would have needed a new field, and the survey would have adopted their ports. Finding them in the census alone misses one that lasts milliseconds. So the kernel passes over a connection whose SYN goes to a listener of the same process on a port that the kernel chose, and the census adds the older ones.
This costs a hash lookup for each TCP packet on loopback, and a socket lookup for each SYN there.

## Sidecars

Translations are now noted on loopback too. The caller's end of a call that is led to an unlisted socket on a loopback address is named by what it dialed. A listed target may be a stand-in, such as a local name server, so the dialed socket is added only once the host is seen to call it as well.
At first an unlisted target needed no evidence at all. An independent tester (a model) redirected a service's address to an HAProxy that sent everything elsewhere. In the moments before that proxy was in the plan, its callers became confirmed clients of a service that had got no packet.
So an unlisted target now needs the same evidence, or 30 s with a plan in which it has not been adopted. A proxy that stays unlisted and sends its calls elsewhere can't be told from one that resolves a cluster IP, and its callers count as the dialed socket's.
Translations to the host's other addresses are left as they were, because kube-proxy leads cluster IPs there, and policies need the real server.

## For sockets that another process opens in a pod

`Sender::network` is the socket's namespace, and `ListedProcess::network` the process's. They differ for a node's proxy that works inside pods. The sweep passes every process of a pod, so it can give a namespace its pod.
