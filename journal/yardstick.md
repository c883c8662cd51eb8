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
  This models a stolen CPU. Keeping a CPU awake can't cure it, so such a cure must be measured on a machine's own stalls.
