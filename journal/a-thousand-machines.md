# A thousand machines, a fifth of them on flow records

## The question

The brief's stand-in has 1,000 hosts in three sites. It last ran at that size [with 0.3.0](real-machines.md#030-30-machines-then-1000), when one host broke the budget. Since then the kernel's links, `drives` and the pricing of marks have all come in.
[The run on 21 machines](links-on-real-machines.md) met its aim, and left these questions open:

- Do the 2% and the 5 ms hold on one-core hosts, and through a lost server and a cut site?
- Do real exporters with wrong clocks prove `drives` across a real network, with no false claim?
- Does recall of each kind stay near the simulator's when one controller plans for 1,000 real agents?

One machine can't run 11,000 service processes with timers of their own. A rehearsal on 19 machines comes first, since exporters have never run on separate machines, and the large run can be afforded only once.
