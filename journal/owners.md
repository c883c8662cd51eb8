# Finding who made a call

The engine needs each call's owner, and a wrong one is a false edge. The agent has `CAP_BPF`, `CAP_NET_ADMIN` and `CAP_PERFMON`, and its
unit hides other processes in `/proc`. In the lab, 200 agents share one kernel and one tree of processes, so none may hook the whole machine.
[The operator's page](../docs/catalog.md#who-made-a-call) has the resulting rules.

## Which process sent the packet

A study before this work tried four clues, on six services and a bystander:

| clue | result | why it was not enough |
| --- | --- | --- |
| the socket's cgroup equals the listener's | all right with a cgroup for each service | It tells nothing in a shared cgroup, and gives a cron job the owner of the one service beside it |
| the task that is running at the egress hook | every SYN right, but 0.1 to 4% of upload segments **wrong** | Timers and ACKs send packets while any task runs |
| the same, only while the socket is locked | none wrong, 9 to 18% of upload segments unknown | UDP takes no lock. And a SYN that waited for ARP can leave while another CPU holds the lock |
| a `sockops` program | right for every new connection | It hooks a cgroup, not a network namespace, and never sees older connections |

We chose a fifth, which is a proof and not a likelihood: the running task counts only if **it has this very socket open**. Searching its files
would be slow, but a task that sends is in a system call whose first argument is the socket, so one saved register and one slot of its file table
settle it. It is asked once for each flow. A test has a timer send corked requests while another service spins on that CPU.

## Which ports the process listens on

| option | cost | verdict |
| --- | --- | --- |
| `sock_diag`, and `/proc/*/fd` to match inodes | 85 to 170 ms for one walk over 1,000 processes with 22 files each. 200 agents doing that once a span would take 3 to 7 cores | It also needs `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, and misses a `curl` that has ended |
| a BPF iterator over tasks' files | not built | It walks every process too, and only those in the agent's PID namespace |
| tracepoints on fork, exec and listen | not built | They hook the whole machine, once for each agent, and miss all that is older |
| **the packet reports its sender and seven ancestors, and the agent then runs a BPF program on just those** | see below | chosen |

The agent hands the program a task's kernel address, which may have been freed by then. The reads are fault-safe, and the start time is compared
after them, so a reused address or PID shows as another process. The same reads reach into containers, where `sock_diag` can't go without `setns`.

CPU time of the owner finder in the agent's process, over 20 s, on a 32-core AMD EPYC virtual machine:

| host | of one core |
| --- | --- |
| ten services, with 190 calls a second | 0.06% |
| one service with 15,000 sockets | 0.25% |
| a service that starts 180 programs a second, each of which calls | 0.8% |

A process is looked at less often the more files it has, which bounds the second row.

## Whose work a process does

Holding a listener is weaker evidence than it seems, and each rule answers a layout that broke a simpler one. Each layout is a test in `tests/owners`.

| simpler rule | what breaks it | the rule now |
| --- | --- | --- |
| the process holds the listener | PostgreSQL's backends close it, and Node's workers never have it | A fork without exec belongs to its parent. Answering from a port counts as holding it |
| or its parent does | a supervisor with a status port; sshd's shells; a worker that a server started | Only a program that ends within 10 s, in the same cgroup and session, and under no supervisor |
| an inherited listener counts | one that leaked to an unrelated program | It counts once the process answers on it. An orphan's doesn't, if only another executable answers there |
| a fork is known by its executable | `worker --detach; exec server` as a container's first process: the server adopts an orphan with the same interpreter and count of execs | The stack's address must match too |
| a bound UDP socket is a listener | dnsmasq binds a new port for each call | Only if a flow began with a datagram to it, or the catalog has the port |

A session boundary can't apply to forks, because every PostgreSQL backend starts a session. The 10 s is a choice, not a measurement. It errs
towards a program being its own owner, which costs an edge and never makes one. Owners are settled at the span's seal, since by then a helper has ended
and a starting server has opened its port.

## Client or server

An accepted socket is a copy of its listener and keeps the listener's backlog, so one field orients an old TCP connection, with no list of
ports. For UDP, a connected or unbound socket is a client. Between two bound ones, whoever speaks first is.

That is wrong if the agent starts between a request and its reply. The first cure ignored what bound sockets sent in the agent's first
second. It made things worse: a client on port 123 then had its *reply* seen first, and stayed a server for good. Now first sight decides,
and the plan turns around a flow from the first two seconds if its port is a catalogued one.

That left out a container's published port, which the plan gets only once a request for it has been seen. A fault run with containers had a
complete span, just after a restart, that lacked about as many requests as its one UDP server gets. The records were gone by then, so the link is unproved,
but a test showed that such a flow stayed reversed for good. Now the connection tracker's direction turns it around.

## Checking it on real servers

`tests/stack/owners.py` needs a truth for each call that owes nothing to the agent. Each service runs with its own group ID, and the firewall
gives each group its own source address. Its first run had HAProxy's group wrong, and also called 16 of 18,240 calls wrong, all to DNS. The
*truth* was wrong: when a UDP port passed to another service, the connection tracker still had the first one's address. A tracking zone for each
group fixed it. The run did find two faults:

- A subscriber that was older than the agent, behind NAT, was never seen. It only receives, and a translated packet leads to no socket. Its ACKs now make the flow.
- It then had no owner, since it sends nothing. The census now matches its socket's inode against the files of known processes, which also names idle pools.

## Older kernels

Under qemu, Debian's Linux 6.1 refused the programs: its verifier takes no map key that points into a global function's argument. Once they
loaded, no UDP server was recognized, because `sk_userlocks` is a bit field there and a plain relocated read gives the wrong bits without any error.
Linux 5.15 was not tried.
