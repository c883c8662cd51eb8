# Figures of the labs, before 0.6.0

These stood in the contributors' pages until [the manual was shortened](short-manual.md). Each is from the run that it names, and none has been measured again.

## Witnesses on real runtimes

These are the percentages of a request's last calls that were released, in one run with `--seconds 4` on a heavily loaded machine. A cell has 48 to 600 requests, and for the gRPC client and Apache the work is their callee's.
In 35 scenes with no wait, none of 4,691 replies was released.

| Runtime | 25 a second | 150 a second | New connections | 5 ms of work, 50 a second | 20 ms of work, 12 a second | 20 ms of sleep, 25 a second |
| --- | --- | --- | --- | --- | --- | --- |
| gunicorn's threads | 100 | 96 | 94 | 90 | 85 | 35 |
| uWSGI | 100 | 100 | 94 | 100 | 98 | 68 |
| php-fpm | 100 | 100 | 96 | 100 | 100 | 76 |
| Puma | 97 | 91 | 81 | 78 | 77 | 57 |
| Java, blocking sockets | 100 | 98 | 95 | 99 | 96 | 81 |
| Java, `HttpClient.send` | 65 | 8 | 54 | 40 | 54 | 28 |
| Java, `sendAsync` | 67 | 4 | 56 | 4 | 12 | 6 |
| Go, as database drivers call | 97 | 99 | 100 | 97 | 85 | 3 |
| Go, `net/http` | 78 | 67 | 74 | 18 | 27 | 12 |
| Go, gRPC server | 87 | 48 | 71 | 20 | 29 | 9 |
| Go, gRPC client | 84 | 6 | 63 | 8 | 90 | 50 |
| Node | 72 | 50 | 65 | 26 | 40 | 1 |
| asyncio | 80 | 12 | 59 | 8 | 52 | 14 |
| Apache, over a Unix socket | 100 | 100 | 100 | 100 | 100 | 100 |
| nginx | 79 | 72 | 88 |  |  |  |
| nginx, with TLS on both sides | 97 | 86 | 36 |  |  |  |
| HAProxy | 86 | 78 | 91 |  |  |  |
| Varnish | 86 | 59 | 99 |  |  |  |
| A consumer in Python | 96 |  |  |  | 67 | 33 |

## Other methods

`ripplemesh simulate --method NAME` runs other ways of finding calls on the same traffic. None is its authors' code, and the
first and third follow descriptions from memory. Each takes a request with its reply as one flow, so pooling hides nothing from it.

- `windows`, after Rippler, holds every request in one random window out of 55, and compares the calls in that window and the next.
- `nsdminer` credits an outgoing flow to the inbound flows that enclose it.
- `orion` looks for a peak among the gaps from requests to outgoing flows.
- `placement` says that A calls B if every busy host of A does.
- `owners` lists every call that is seen from an owner with one service.

```
ripplemesh generate --services 400 --hosts 150 --rate 100000 --seed 101 > mesh.json
ripplemesh sweep mesh.json --seconds 900 --seed 101 --windows-ms 5,20
```

`sweep` picks each method's best setting with the truth in hand. At under 1 false claim in 10,000, `windows` found 16% of due calls, `owners` 97%, and the others none.
To find 85%, those four had to accept a precision of 13 to 54%.

So for calls alone a passive list is fastest, and Ripplemap shows the same list as seen calls. It can't tell
what a caller waits for, and says nothing of shared processes.

## What the simulator took from real machines

| Part | Model |
| --- | --- |
| Machines | A process takes about 40 µs to act on a packet, and 55 µs to start or end a call. A hold ends 40 to 170 µs late, and 1 in 100 up to 0.8 ms later still. `--cloud` adds a cloud's uneven round trips |
| Stalls | A host's timers stall six times a second, for a median of 1 ms, and 1.7 holds in 1,000 overrun. Its processes don't stall. `--no-stalls` makes the hosts calm, and `--no-governor` lets them hold regardless |
| Records | Handshakes look like requests. On a multiplexed connection, messages under 100 µs apart merge, and replies can't be paired with requests |
| Budgets | A service has one port, and spends its whole budget. At half of the services, each caller's requests have one of five sizes, unless `--no-mixed-sizes` is given |
| Budgets | Calls from a service's other hosts earn holds, which they don't with real agents |
| Pools | They are open from the start, unless a host records only connections. A call has the port of the connection that was returned last, or a fresh one with `--no-pool-ports` |
| Swaps | Only a host's own agent makes them, and an answer is one message. `--exporters` has flow exporters record every host, with stamps of 1 ms by its wrong clock |
| Moves | Records come with their services' names, so no address is ever used again or named wrongly |
| The cluster | A version can be read 5 s after a span's end, and its plans are in force a second later |

The rates of threads' links came from real servers, and the shares of the runtimes are guesses.

| Runtime | Share | Calls listed; given to a wrong request; answers closed | A reply counts as having released its request |
| --- | --- | --- | --- |
| `threads` | 50% | 99%; 0.1%; 97% | if the request waited for it last |
| `loop` | 25% | 99%; 0.2%; 98% | if also the process did nothing else until its next send |
| `tasks` | 20% | 85%; 3%; 75% | likewise |
| `opaque` | 5% | none | never |

On a virtual AMD EPYC, 1,800 s of `generate --services 120 --hosts 45 --rate 30000 --seed 2` took 70 CPU seconds.
In `bench estate`, a sender's portion kept up with about 300,000 requests a second, on a core and 1.2 GiB.
