# Proving edges from flow records: the swap

## The problem

The brief's detectors read the start times of connections from flow collectors. Since [only the kernel names a caller](only-the-kernel-names-a-caller.md), such records proved nothing.
The [first attempt](attribution.md) found 0.6% of one mesh's calls in 15 minutes, where a plain test of the same holds finds 41%. So the signal was there, and it was lost in trying to say whose call had moved.

The wrong assumption was that every edge must name a program. `drives` names none.

## The claim

**A `drives` B** if, on a host H of A, holding a request to A changes when H calls B, by a way that doesn't pass through A's answer.

| what moves the call | is it `drives`? |
| --- | --- |
| A makes it | Yes, and it is a call |
| A's request leads to a neighbour on H, which makes it | Yes. It is a true `reaches` |
| A neighbour's call waits at a lock or a queue that A's request holds | Yes, though the test doesn't look for it: it bets only where requests add calls |
| A's client, once answered, calls a neighbour or A again (a *sequel*) | No |
| The two only have a common cause | No |

## The argument

Every trial is held once, for a length `h` that is drawn first. A fair, secret coin then puts the hold on the request, or on its answer.

1. Let the request come at `t`, and A take `L` to answer. With either outcome the client has the answer at `t + L + h`.
2. Suppose that the request affects H's calls to B only through the answer, or not at all. Then those calls have the same law with either outcome.
3. The score reads those calls' times, `t`, `h`, and a lag law from earlier spans. None of them depends on the coin.
4. So the factor `exp(λs·marked) / (½ + ½·exp(λs))` has a mean of 1, and the rest is the argument of [every other test](the-test.md), with the same ledger and threshold.

**Clocks.** `t` is stamped by the holder and the calls by an exporter. Any map from the one clock to the other is sound, if it doesn't read the coin. Ours uses only connections that began before the request.
A wrong map gives a wrong score, which loses.

The bet is one-sided, and that gives slack. A held answer moves a sequel by exactly `h`, which is the shift that scores highest, so a held request can hardly score higher. And the least stake, a quarter, loses unless over an eighth of the effect is real.

## Its assumptions

| assumption | how it is kept |
| --- | --- |
| The whole answer gets the hold | The kernel reports each part that passes without all of it: a late or second message, the tail of a long one, the server's FIN, or an answer that finds no lane. Such a trial stays in, with the highest score that any shift up to the shortfall gives it |
| A part that misses its hold beyond the law's reach can't matter | It is excused only while the clock's fit is fresh, and with a margin of 20 ms. An answer after the span's seal, a second or more later, is never seen |
| The next reply on the connection is the answer | Only a TCP connection's only open message is swapped, and none where requests have lately overlapped or HTTP/2 pings are seen |
| The two holds are equally long | They use the same lane. Requests' times are blurred by about 0.3 ms, so the rest can't show even to an exporter with stamps of 1 µs |
| `L` has the same law for a request that comes `h` later | A client in step with A's timer breaks this. The scenes below have two such clients |
| The answer is how A tells its client | If A tells it by another way, such as a callback, that is a way that doesn't pass through the answer, and a true `reaches` as a rule |

Leaving out the trials whose answer missed its hold would be unsound. Only one outcome can fail so, the coin would no longer be fair, and in a sequel every score is high.
Our first rule scored such a trial as though all calls had come `h` later. That is unsound too: if the client goes on at the first part, which was held, the sequel lands at `2h`, scores nothing, and the held requests win. Hence the highest score over all shifts.

## Who holds

| host | holder | outputs |
| --- | --- | --- |
| An exporter records it, and its agent has `inject_only` | That agent | The exporter's connections |
| The catalog says that it has no agent, and an exporter records it | Each caller's agent | The same |
| Its agent has the `requests` sensor | That agent | Its own records |

The first row is the brief's design. Its agent writes nothing but swaps, so the cluster knows no more of the host than flow records tell.

| choice | why |
| --- | --- |
| A swap is stored among the trials on replies, under its server's address | The collectors already index those by address, and detectors already fetch them for each host. Relays through the mapper would have had to wait out an exporter's delay of up to 8 minutes |
| Holders report about 64 requests a second of each instance, held or not | The law needs unheld requests. Learning from the exporter's SYNs would miss pools, and mix each client's round trip into the lag. Learning from the trials alone would have a fiftieth of the samples |
| A Kalman filter for each holder | A quiet holder has a connection in minutes, and a busy one hundreds in a span. The filter weighs both rightly, and is causal |
| A `dedicated` host is tested by the swap too, and the mapper derives `calls` | A plain hold would be sound there, and four times as quick. But its evidence would be void as soon as the declaration is, and this way one test serves both |

## Results

The simulated meshes are `ripplemesh generate --services 120 --hosts 45 --rate 30000 --pooling 0.1 --clock-offset-ms 2`, run by `simulate --exporters --seconds 3600`. Constants were chosen on seed 1.

| seed | due calls | driven after an hour | on calm hosts | claims | of which are calls | false |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 262 | 56.5% | | 167 | 162 | 0 |
| 7 | 303 | 52.1% | 51.2% | 173 | 164 | 0 |
| 8 | 320 | 60.9% | 63.4% | 230 | 212 | 0 |

The other claims are all true `reaches`. The holds took 1% of the budget. The aim was 60%, and is missed. 570 claims bound the false rate only to about 0.5%, so the promised 1 in 10,000 rests on the argument.

| other runs | result |
| --- | --- |
| Seed 7, with 85% of links pooled | 11.9%, since a pooled call has no start time |
| Seed 7, `--placebo` | No claim, in 25,000 holds |
| `meshes/swap-traps.json`, an hour | 9 true claims, and none false. If the simulator skips the hold on the answer, false claims come within 10 minutes |
| Seed 7, baselines at their default thresholds, 15 minutes | `nsdminer` finds 78% with 228 false of 511, `orion` 66% with 281 of 590, and `windows` 11% with 1 of 35 |
| Seed 7, `--sensor requests`, 10 minutes | 34%, with none false of 106 |
| Real processes and softflowd, `tests/exports/mesh.json` | All 4 `drives` within 2 minutes, from 620 holds. There the holder and the exporter share a clock |
| The same on `meshes/demo.json`, 13 minutes | The 3 of its 21 due calls that are not pooled, after 2, 7 and 9 minutes, from 225 holds, and none false |

## What was tried

All on seed 1.

| change | due calls driven | kept |
| --- | --- | --- |
| One lag law for all of a connection's requests | 14% after 15 minutes | No. A handshake and the request after it have different lags, and the mixture is blunt |
| A law for each turn of a connection, and holds only from the turn that tells most | 36% after 15 minutes, and 41% after an hour, with hosts at rest for 44% of the time. On calm hosts 66%, from 700,000 holds | Yes |
| At most one hold a second on each instance | 52% to 55% after an hour, still with many rests | Yes |
| No holds for a test that could not finish in about its age | 56.5%, with a third of the holds, and 6% at rest | Yes |
| Five times as patient, with shorter holds that yield to other rules | 59%, with twice the holds | No. Runs differ by about as much |
| Bets also where requests only move calls, and add none | 55% | No |

## Where the rest goes

Seed 1 missed 114 of its 262 due calls after an hour, and 66 after six hours. Each is counted in the first row that fits.

| missed call | an hour | six hours | why |
| --- | --- | --- | --- |
| Most of its calls are pooled | 22 | 21 | They have no start times |
| Its caller multiplexes | 30 | 13 | Only the requests on connections of their own can be swapped |
| Its lag spreads over 20 ms | 8 | 6 | A hold of 2.5 ms tells next to nothing |
| Its lag spreads over 5 ms | 26 | 17 | It needs thousands of holds |
| The others | 28 | 9 | Few of the requests make the call, neighbours make many like it, or the caller is so quiet that it earns about 100 holds an hour |

**A wrong guess:** that the unused 99% of the budget was the lever. A host can't spend it. About 2 holds in 1,000 overrun in a stall, and each overrun rests the host for four times as long as the last.
Three holds a second proved less than one. With no stalls at all, nine times the holds took seed 1 only from 58% to 66%.

**Scores were too sure.** One test should have won 15 nats from its 447 holds, and won 6. A log of its trials showed that a quarter of the marks had a call exactly where an unheld request would have put it.
The client had asked a neighbour at the same moment, and the law had learned that neighbour's calls too. Such a mark scored −4, and a right one +2, so no stake suited both. Scores are now bent to within 2.

These are the due calls driven after an hour on seeds 1, 2 and 3, which have 902 in all. Runs of one setting differ by about 5 on each seed, so only the larger steps mean anything.

| change | driven | holds, in thousands | overruns |
| --- | --- | --- | --- |
| None | 148, 115, 194 | 66 | 129 |
| Holds for any test that needs up to 5,000, and not 100, at first (seed 1 alone) | 154 | 44 | 86 |
| That, and scores within 2 | 161, 116, 203 | 134 | 234 |
| The same within 1.2, and no bets on hopeless laws | 156, 118, 200 | 143 | 241 |
| Within 2, with each law cut off where it has 80% of its information | 152, 120, 199 | 127 | 217 |
| Within 2, at three holds a second | 132, 118, 195 | 164 | 285 |
| Within 2, at 0.4 holds a second | 159, 120, 197 | 119 | 201 |

The governor then began to pace each host's holds, so these are not comparable with those:

| change | driven | holds, in thousands | overruns |
| --- | --- | --- | --- |
| None | 148, 111, 197 | 66 | 134 |
| Scores within 2, tests of up to 5,000, and one hold a second for a test that needs under 200, or else 0.4, without the market (f7886089) | 147, 116, 200 | 118 | 219 |
| **The same for tests of up to 500 at first** | 146, 114, 193 | 77 | 102 |
| Up to 5,000, at 0.7, and one a second up to 1,500 | 149, 116, 202 | 119 | 258 |
| Up to 5,000, at 0.7, by rules that yield | 136, 113, 189 | 103 | 165 |

So more holds gain one or two points, and double the overruns, each of which breaks the promise. We chose the thriftier setting, which proves as much as before with a quarter fewer overruns.
The test seems to be near what holds of 2.5 ms can tell, and the mesh matters more than any constant.

Three ways were thought through, and not built:

- **Taking an earlier call's duration out of a wide lag.** The score would then read that call's start, which the coin moves, so an unrelated call could be proved.
- **Leaving late answers unheld.** A sham would cost nothing, and requests that overlap could be tried. But truth would then rest on the clock's fit to within a millisecond or two.
- **Outputs timed by B's agent.** It is the only way to pooled calls. But the holder and B's agent share no stamps to fit their clocks by, and a detector would have to read two hosts' records for one test.

## On fresh meshes

These have the same shape as above, and no constant was chosen on them.

| run | due calls driven | false claims |
| --- | --- | --- |
| Seeds 101 to 104, an hour | 47%, 54%, 54% and 51%, against an aim of 60% | 0 of 759 |
| Seed 101, with holds for tests of up to 5,000 at first | 50% after an hour, and 57% after six | 0 of 212 |
| Seed 101, with 85% of links pooled, an hour | 14% | 0 of 46 |
| Seed 101, `--placebo`, 30 minutes | None, from 19,000 holds | 0 |
| Seed 101, `orion`, `nsdminer` and `windows` at their default thresholds, 15 minutes | 73%, 69% and 8% | 292 of 638, 177 of 451, and 4 of 29 |

No day was run. Seed 101 would miss its aim of 80%: a fifth of its due calls have lags that spread over 20 ms, and most of another tenth are pooled. Seed 1 had 75% after six hours, before these changes.
With ten short runs on other meshes, 1,727 claims had none false, and each was a true `calls` or `reaches`. That bounds the false rate to about 1 in 600, where the aim was to count 30,000.

The analyzers took 22 s of CPU for 65 million simulated records with swaps in force, so 2 million a second would take 0.7 of a core. That leaves out reading and decoding them.

Real runs on the same day showed little, since the hypervisor took a quarter to a third of the machine, and agents rightly refused to hold. Two runs of the demo with softflowd proved nothing, and two fault runs with `--no-agent` had no hold and broke the rule of recovery.
Before that, `ripplemesh machines` on 17 namespaces kept every promise through a cut, with six of ten hosts on softflowd and wrong clocks. It proved 2 `drives` in four minutes. An agent that only injects can't name a call's process, so it holds no calls to a host with no agent.

## Faster holds for short tests

[The tests with softflowd](bugs/softflowd-test-misses-a-drives.md) showed that a proof of 40 holds could take 85 s. So a test that needs at most 150 now gets two a second, and the odds come from the requests that can be held.
Holds go on for some 20 s after the one that ends a test, so a faster pace would waste more than the test takes.

Each run is an hour of a mesh of the same shape as above. Nothing was chosen on the seeds 6101 to 6104.

| seeds | build | due calls driven | holds, in thousands | overruns | false claims |
| --- | --- | --- | --- | --- | --- |
| 1, 2, 3 | Before | 143, 113, 184 | 73 | 152 | 0 of 531 |
| | After | 141, 112, 197 | 75 | 127 | 0 of 537 |
| 6101 to 6104 | Before | 61%, 64%, 59%, 65% | 102 | 150 | 0 of 806 |
| | After, and without the governor's pacing | 62%, 64%, 56%, 61% | 100 | 206 | 0 of 782 |

So recall after an hour is the same, and these four meshes are only easier than 101 to 104. Seed 2 has 39%. With `--placebo`, 30 minutes of seed 6101 made no claim from 26,000 holds.
