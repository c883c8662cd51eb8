# A second estate, and one funnel for both

## The problem

The simulator proved 63% of strong dependencies in an hour, and the shop had shaped the engine's rules for five releases. On 23 real services that the engine had not been fitted to, 0.5.0 proved 12 of 62 pairs in 20 minutes.
So neither figure said what an operator would get. There was also no one command for the question: `dependencies.py` scored only `depends`, only for the shop, and gave no reasons.

## Decisions

- **The bank was written without reading the engine's tests of dependence,** from a list of what companies run. Its author knew the published limits, such as 2 ms of work after a reply. It was not changed after its first map was seen.
- **Its description is a mesh file,** as the shop's is. So `ripplemesh score` judges claims of every kind, endpoint by endpoint, and the simulator can run the same estate. Obstacles are derived from that file, and not written pair by pair, where they would go stale.
- **The freeze is the truth for recall, and the description for false claims.** A freeze can't deny a `calls` edge, and can miss a rare wait. The funnel prints every pair on which the two differ.
- **Probes ask for an item that no cache has.** The shop's probe repeats each request eight times, and misses a call of 3 requests in 10 once in 17 freezes. The bank's needs one request, so a freeze takes about 3 s.
- **A consumer is probed by a message that asks for a reply.** Without that, a proof of a consumer's dependence would have no truth. It also counts a consumer as suffering when its queue is frozen, which makes 2 of the 89 pairs.
- **Names come from `/etc/hosts`.** With DNS, whether a JVM or a pool suffers in a freeze of the resolver depends on the age of its cache. The shop has those cases.
- **A stall is a BPF program's test run.** A spinning real-time process was rejected by reasoning, and not tried: held packets leave in a soft interrupt, ahead of any process, so it would stretch no hold.
  A test run keeps soft interrupts waiting. Lengths are log-normal, since real hosts were far more often a little late than very late. The rate was computed so that 1.7 in 1,000 holds of 2.5 ms overrun, as on the virtual machines.
  That was too high, since it counted stalls that began before the hold, and a stalled CPU starts none. Corrected, it is 1.2. Measured on one CPU, with packets that a token bucket kept for 2.35 ms, 7 of 6,753 took over 5 ms with stalls, and 0 of 6,797 without.
  This models a stolen CPU. Keeping a CPU awake can't cure it, so such a cure must be measured on a machine's own stalls.

The freezes agreed with the bank's description on all 89 pairs in every full run. In the shop they found 92 pairs. One of those, a lookup by `tax` when its pool reconnects, is no wait in the description, and the four pairs of its consumer are not probed.

## 0.5.0 on the bank

Each column is one run of `yardstick.py bank`, on five virtual cores of a machine with 32. **Neither run had the cores to itself.** Compilers of idle priority filled the gaps,
and tests and simulations at the lowest ordinary priority shared them for most of the first run and a few minutes of the second. So "calm" means only that no stalls were added.

| After 20 minutes | Calm | `--stalls 1` |
| --- | --- | --- |
| The machine's load average | 56 | 45 |
| The five cores: busy; stolen | 91%; 2.2% | 71%; 2.2% |
| `calls`, of 38 | 36 | 36 |
| `waits`, of 34 | 9 | 9 |
| Direct `depends`, of 34 | 12 | 10 |
| All `depends`, of 89 | **13** | **12** |
| The same after 5, 10 and 15 minutes | 3, 9, 12 | 7, 9, 11 |
| Measured rows; inferred rows | 13; 5 | 12; 7 |
| Of those, wrong | 0 | 0 |
| Possible rows that suffered | 71 of 88 | 70 of 87 |
| "No delay passed"; suspects | 0; 0 | 0; 0 |
| False claims of any kind, in any minute | 0 | 0 |
| Holds; over 5 ms | 5,491; 4 | 5,488; 2 |
| Decisions refused for late timers | 21% | 21% |
| Time at rest | 4% | 1% |
| Users' requests; failed | 65,715; 0 | 66,370; 0 |

So 0.5.0 proves 15% of the bank, near the 19% of the other unseen estate. Twelve of the 13 proofs are of direct calls.

A third run, of 6 minutes with no stalls added, shared its cores only with the compilers, at a load of 39. One core was stalled for 40 s by the measurement above. It proved 10 `depends`, where the two others had 4 and 7 by then.
So the machine changes the pace a good deal, and these figures may be low for idle cores.

**These runs don't measure what stalls cost.** The calm run's own lateness was as large as what the stalls added. Besides, the bank makes only 40 holds a minute on each host, so few of them overrun:
[the simulator](simulator-with-stalls.md) rests its hosts for 3 to 5% of the time, against 39% on a mesh of 30,000 requests a second. To judge a cure for stalls, use idle cores and a higher `--load`, or that mesh.

Of the calm run's 76 missed pairs, most have several obstacles on their easiest chain:

| The description's obstacle | Pairs |
| --- | --- |
| More calls follow the reply | 43 |
| 2 ms or more of work follows it | 38 |
| A Unix socket | 33 |
| A parallel call | 18 |
| A new connection | 13 |
| A call that only some requests make | 13 |
| A consumer | 6 |
| A service that calls itself | 4 |
| None | 2 |

`why` named a true obstacle for 2 of the 76: the two calls over Unix sockets. For 57 it said only that there is no edge, or that no test has shown a wait.
For 17 it said that the service gets too few requests to delay one. That is misleading for the two servers behind Unix sockets, which get 8 and 15 a second, and a consumer gets no requests at all.

## After proofs stopped being lent

0.5.0 and 393c6668 each mapped the bank for five minutes, side by side on eight idle cores each. These are single runs, and neither had a false claim, an overrun or a suspect.

| | `calls`, of 38 | `waits`, of 34 | `depends`, of 89 | Measured or inferred, all right | Holds | Trials refused for late timers |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 36 | 8 | 11 | 20 | 1,345 | 2,160 |
| 393c6668 | 36 | 6 | 7 | 16 | 1,507 | 0 |

So the sounder rules prove fewer dependencies of real software, as the simulator predicted. We did not find out which of the governor's changes ended the refusals.

## 0.6.0 on the bank

0efee140 ran once for 20 minutes, on five cores that lost 8% of their time. It proved 36 of 38 `calls`, 27 of 34 `waits` and 74 of 89 `depends`, of which 30 were direct, and nothing false. It had 55 of those `depends` after five minutes, and all after twelve.
One of 2,127 holds lasted over 5 ms. `why` gave the true obstacle for 7 of the 15 missed pairs. Four more were gaining evidence, and for four its reason was not borne out.

45e8a4db then ran for 10 minutes with `--stalls 1`, on an otherwise idle machine. It proved 73 `depends` and nothing false, and none of its 1,466 holds lasted over 5 ms. Those stalls strike one CPU at a time, so they are milder than a throttled machine's.
