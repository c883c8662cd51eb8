# Pulses and held replies on real machines

## The question

Do pulses, held replies and the budget that they share keep every promise on real clocks and links? The last run on 1,000 machines [broke the budget](real-machines.md#030-30-machines-then-1000) on one captured host,
and all three mechanisms are newer than the last run on any real machines.

One machine can't answer that. Its namespaces share one kernel and one clock, so every agent cuts its slots at the same instant, and no clock can be stepped or skewed alone.
The budget counts clock minutes, and a pulse's test assumes that clocks agree to within a slot, so those are the very parts that the labs leave out.

The smallest cluster that answers it has 22 machines: three sites of three servers, so that a site can be cut off and a server lost; 12 hosts, so that each site has several and two clocks can be wrong while the median is right; and the watcher.

## The first run

This was ed23c205 for 720 s, on `generate --services 80 --hosts 12 --rate 4000 --seed 103` without its clock errors. Every machine had 2 cores, and the sites were 4, 9 and 12 ms apart.
We set one host's clock 7 ms ahead and another's 40 ms. Three servers lost power in turn for 15 s, a third host's clock was stepped 7 s forward and back, and a site was cut off for 45 s.

| | |
| --- | --- |
| promises | all kept, with every host captured: 3.76 million requests, 3,682 of them held, and 8,023 held replies |
| longest hold | 4.35 ms |
| acknowledgements and publishing resumed within | 0.41 and 2.6 s |
| due calls | 81 of 117, and none of the 7 with a shared owner |
| `depends` | 13 of 589, none false. 9 of 11 gains were in their intervals |

**It did not settle the question for pulses.** We had taken the machines' clocks for synchronized, but nothing synchronizes them. `coverage` named at least four hosts whose clocks were 16 to 63 ms from the median, and we had skewed only two of those.
So the product did what it should, and left their services out of the pulses, but that was most of the mesh. One more run on as many machines is needed, with chrony setting the clocks first.

## The second run

This was f84114b6, with the same mesh and faults. [Its figures](figures-of-0.4.0.md#a-run-on-22-machines) are in the docs. **The 2% budget held in both runs, and no request was held twice,** so the old breach did not recur, though on only 12 hosts.
The checker did report seven holds over 5 ms, each in a stall of its machine that explains the excess. Acknowledgements and publishing resumed within 0.61 and 3.5 s.

Setting the clocks once was not enough. No clock was named at 360 s, but by the end they had drifted by up to 18 ms, and `coverage` named four hosts. chrony's own measurements then agreed with its offsets to within 3 ms.

**The clocks were not why so few `depends` were found.** This run had 8, and only 5 at 360 s. The simulator finds 83 with `--cloud`, and 85 with `--jitter-ms 3.5` too, so the links' jitter doesn't explain it either.
It also finds 57 `waits` against 13, and 101 due calls against 75. What remains is the faults, the hosts that rested after stalls, and something that real agents or these processes do and the simulator doesn't. Running this mesh with `ripplemesh run` would tell the last apart, and we had no time for it.
One of seven gains was outside its interval, as two of 11 had been. The truth takes no account of these machines' slow links and busy cores, so we can't say which is wrong.
