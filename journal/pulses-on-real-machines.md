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
