# Holding a call only when its requests are known

**Problem.** A caller's agent holds calls to a host with no agent, and charges the caller's open requests. What it had not counted was free. Testers (models) found a request that was [older than the agent](bugs/restart-holds-one-request-many-times.md),
one that came [over a Unix socket](bugs/unix-service-not-charged-for-held-calls.md), and one that [seemed answered](bugs/any-byte-ended-a-request.md). So the default had to be turned round, and two things needed evidence: that no request is missing from the count, and that a request has ended.

## That none is missing

| Option | Verdict |
| --- | --- |
| Hold only for a process that has answered for an instance | Loses every worker and client, which is where swaps come from. It also misses a known service's other requests |
| Note each process that answers anything uncounted | A first request has no answer yet, and Linux 6.1 shows no Unix socket |
| Wait a fixed time after a start | No time is long enough, and it mends one case |
| Have the agent's process take a census | It is too late for a process that lives for one request, and `sock_diag` shows no container |
| **Search the calling process's files in the kernel** | Chosen. An answer needs a socket, so one test covers every case but [a worker behind pipes](bugs/worker-behind-pipes-is-not-charged.md) |

A search also covers three ancestors in the same cgroup and network namespace, for helpers. It runs only with a call that could be a trial, reads at most 256 files at a time, and rests 100 ms for each 64 of them. It runs again after each hold, so a request that came since the last one meets one hold at most.
It also repairs the count. So the count can forget a vanished connection after one or two minutes, where it took five to ten, and still never loses a long request.

## That one has ended

| Option | Verdict |
| --- | --- |
| Only the next request or the close ends it | It needs no assumption. But one idle pooled connection would stop a service's holds for good after the first |
| List the messages that end nothing | A rule for each protocol, and the wrong default |
| See whether a thread waits to read the socket | An event loop always does |
| Refuse while calls are made with no request open | It says nothing on a busy service, and stops any that polls its database |
| **Learn which sizes end a request, for each listener** | Chosen. A size is trusted once a client has gone on after it, and never again once the server has. First requests learn apart, since they have the handshakes |

An answer that has begun is also over after ten minutes of silence. A connection's first answer is over after one minute if its size is that of later whole ones, since a pool's spare connection may be used just once.
A client that speaks twice in a row has sent two requests or [a late body](bugs/late-body-stopped-held-calls.md), and that is learned for each listener too.

## What it costs

Callers that serve HTTP/2 or UDP get no holds on their calls to a host with no agent, and nor does a process while it works for two services. The simulator models none of this, so its figures for such hosts are too high.

These runs had four cores of a busy machine. The shop has 16 pooled connections, and calls six servers with no agent.

| Run | 0.6.0 | Now |
| --- | --- | --- |
| The shop's held calls in 90 s, two runs | 45, 44 | 30, 43 |
| Its dependencies proved by then, of six | 6, 6 | 2, 6 |
| A shop behind a Unix socket: its requests held in the worst minute | 6.7% | 0.8% |
| `ripplemesh faults --no-agent app-north --holder-seconds 110 --seconds 340 --seed 1`: holds by callers | 45, in an earlier run | 45 |

We did not find out why the first run of the shop was slower. The long fault run had 132 faults and kept every promise, with no request held twice and 32 that waited behind a held one.
Runs of 45 s had 29 holds by callers, and 38 with `--isolate containers`. The broken build `two-holders` was caught. The two tests with softflowd took 99 to 133 s of their 300, and the yardstick was not run.
