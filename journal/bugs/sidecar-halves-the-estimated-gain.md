# A sidecar halves a service's estimated gain

State: open

**Found by** an earlier tester's scene, run again after gains came from traces. It failed twice, and had passed with pulses.

**How it shows.** A rule redirects a service's clients to a sidecar, which passes each request on from 127.0.0.6. Every request calls a ledger once. The gain is given as 0.5, from 0.42 to 2, so a ledger that is 50 ms slower is said to cost about 25 ms. The interval holds, and the rate is right.

**Cause,** by reading. `CallSampler` counts the requests of both legs, the redirected one and the sidecar's own. The summary of traffic already leaves one of them out, by `Channel::Use::redirected`.

**Not yet tried.** The sampler could share that rule. It keeps samples by client host, so the sidecar's leg must then stand for the real clients.
