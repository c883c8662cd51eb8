# Calls in the first minute

**The problem.** In `bench pipeline` at Kestrel's size, 0.3.1 had proved 51 to 54% of the due calls after 45 s, and the code with pulses 39 to 50%.
The run with 39% was one whose host was short of CPU, so the method's own loss is about four points. The simulator shows that loss without any lag.

These are the calls proved after 45 simulated seconds. Each cell is one run, and chance moves one by about 10.

| | 300 services at 750,000 requests a second | 400 at a million | 600 at 100,000 |
| --- | --- | --- | --- |
| 0.3.1 | 475 | | |
| ed23c205, without pulses | 456 | | |
| Before these changes | 444 | 699 | 632 |
| Bids count only the marks that are recorded, and a rule ends where the records do | | 691 | |
| And long holds at once | | 711 | 656 |
| And replies held for `depends` come last in a question's first minute. **Kept** | 459 | 714 | 670 |
| The same, with bids for a proof in 3 s and not 10 | 457 | | |
| That, with pulses at their lowest odds for a minute | 468 | | |

The first mesh is `generate --services 300 --hosts 112 --rate 7.5e5 --seed 21` under `simulate`. The others are the benchmark's traffic, with seeds 5 and 6, under the engine alone.

**A wrong guess.** A bid counted all of a channel's marks, though a busy channel is recorded only in the first part of a span. I took that for the cause, and mending it gained nothing.
Nor did larger bids, so the tests that are still open after 45 s probably have all the marks that the budget allows. It was kept because the other holds delayed users for nothing: the fifth span had 393,000 trials on replies, where it had 510,000.

**What helped.** A mark on a wide lag tells as much as the square of its hold. Such tests had waited two minutes for long holds, to spare users, but pulses and held replies make those from the start anyway.

**What is left.** About half of the loss on the first mesh. Pulses take a part: without them in the first minute, the third mesh went from 656 calls to 673. That was not kept, as it would put off by a minute every edge that only pulses prove.
The likely cause of the rest is that 0.3.1 shipped its first three spans whole, which taught it the lags of rare calls sooner, and made acknowledgements take seconds. That was not tested.
