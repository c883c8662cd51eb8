# Whose threads an agent follows, and how the rows travel

## The problem

The kernel's links give a row for each call of a request, and the proofs of dependence bet on those rows. But while any process is followed, every system call on its host takes about 0.25 µs longer,
and a followed process pays about 1 µs for each event. So someone must choose whom to follow, and when. That choice must not see the coins, or it would choose the trials.

## Decisions

**The analyzer chooses, and sends each owner's window in the recording.** The other design was to let the agent work out windows from its own counts, as it does for thinning. That adapts a span or two sooner.
It was rejected without being built: the agent doesn't know which tests are open, or who serves whom over a Unix socket, and the simulator would have needed a second copy of the rule.
The agent keeps only hard bounds on events. A window changes only when it is off by a quarter, since each change is a new plan.

**A window always begins with the span.** Recorded messages do too, and rules for trials already end at a given time in the span. So all three overlap as far as they can, on every host of a chain.

**Rows are found before marks are asked for.** The first rule followed a service until its direct dependencies were settled. But a chain is found from unheld rows at all of its steps in one span, also at steps that are proved.
So a service is followed while a callee is under 20 minutes old, while an open test names it, and otherwise in the same span of 16 on all hosts.

**Only a Unix socket's server is followed with its client.** At first both ends pulled each other in. One local database would then have had all of its clients followed whenever one was.

**A crowded host shortens only its busiest windows.** The first rule shrank all alike, which took most of a quiet service's few rows and saved nothing.

**A row refers to the messages of its batch.** Two names alone are eight bytes that don't compress, and we estimated 15 for a row with its times. Stored as steps through the batch's replies and answers, the shop's rows took 7.7 bytes each.
That was 21% of all its records' bytes while every caller was followed. A batch has the new format only if its agent followed someone.

**The mesh's processes stay event loops.** Their work is a `timerfd`, which at first would have broken every link, so the linker learned to follow those.
A thread for each connection would match the simulator's `threads`, but a mesh of thousands of processes would run out of process IDs. `simulate --event-loops` predicts them instead.

## The simulator's rows

The simulator logs what each followed process did, and links that afterwards, with each runtime's rates of broken and stray links. All of those draws come from messages' names, which no coin changes.

On a multiplexed connection it first listed only the calls that overlapped no other. The real linker takes replies in order instead, so the simulator now does.
We guessed that this would prove more. On `generate --services 120 --hosts 45 --rate 30000 --seed 2`, one run of each gave 54.5% and 53.1% of strong dependencies after 15 minutes, which is no difference.

## What was measured

All runs were single ones, on a virtual machine with a load of 50 to 240 on 32 cores. `ripplemesh replay --links` gives the shares.

| Run | Replies of followed callers that had a row | Closed |
| --- | --- | --- |
| The shop, 5 minutes | 99% or more on most links, and 77% on the worst | 98% or more on every busy link, but for the consumer, which acknowledges nothing |
| The demo's processes, 70 s | 86 to 100% | 67 to 99% |
| `tests/stack/depends_scene.py` | 90% for php-fpm, whose workers are replaced every 20 s, and 96% or more elsewhere | 99% or more |

The shop made about 10 events for each request or call. One service with 6,000 requests a second made about 15,000 events in a span, since its window is a fifteenth of that.
The scene proved all of its 14 waits in 93 s.

So few rows are lost on the way. These were the losses:

| Loss | Cause | State |
| --- | --- | --- |
| No mark ever fell on a neighbour's calls to a service that calls itself | The injector spares all clients on that service's hosts | [Mended](bugs/neighbours-of-a-self-caller-get-no-marks.md) |
| A quarter of pgbouncer's calls had no row, and half of their marks | A reply and a query of 46 bytes each passed for HTTP/2's ping under TLS | The linker's |
| pgbouncer's 31,000 calls got 38 marks in five minutes, so eight chains through it were only traced | They share one connection, which earns little budget | Open |
| A new worker has no rows for up to a span | Processes are listed once for each span | Open |
| Proofs came 30 to 60 s late | The governor had stopped all holds on the stalling machine | Open |

## What didn't work out

**The hooks are not rare.** In the mesh above, youth ended after 20 minutes as planned: it then kept 2 to 4% of the callers followed. But open tests named 74% of them after 45 minutes, and hosts were hooked for 96% of the first hour.
Those are mostly tests of rare chains, which need every row that they can get. We did not run long enough to see them end. Following such a chain in only some spans would slow it by the same factor.

## Not done

- A request that came over 60 ms before its window began has no rows, unless the owner is followed without a break. So a very busy service's slow requests are seldom seen.
- A process that serves one request and ends, as with CGI, is never followed.
- The simulator has no Unix sockets and no consumers.
- The benchmarks' feeds name a pooled message differently at its two ends, so they prove no chain across such a call.
