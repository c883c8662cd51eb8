# Pulses and held replies on real machines

## The question

Do pulses, held replies and the budget that they share keep every promise on real clocks and links? The last run on 1,000 machines [broke the budget](real-machines.md#030-30-machines-then-1000) on one captured host,
and all three mechanisms are newer than the last run on any real machines.

One machine can't answer that. Its namespaces share one kernel and one clock, so every agent cuts its slots at the same instant, and no clock can be stepped or skewed alone.
The budget counts clock minutes, and a pulse's test assumes that clocks agree to within a slot, so those are the very parts that the labs leave out.

The smallest cluster that answers it has 22 machines: three sites of three servers, so that a site can be cut off and a server lost; 12 hosts, so that each site has several and two clocks can be wrong while the median is right; and the watcher.
