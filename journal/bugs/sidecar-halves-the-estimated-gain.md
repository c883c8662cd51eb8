# A sidecar halves a service's estimated gain

State: fixed

**Found by** an earlier tester's scene, run again after gains came from traces. It failed twice, and had passed with pulses.

**How it shows.** A rule redirects a service's clients to a sidecar, which passes each request on from 127.0.0.6. Every request calls a ledger once. The gain is given as 0.5, from 0.42 to 2, so a ledger that is 50 ms slower is said to cost about 25 ms. The interval holds, and the rate is right.

**Cause,** by reading. `CallSampler` counts the requests of both legs, the redirected one and the sidecar's own. The summary of traffic already leaves one of them out, by `Channel::Use::redirected`.

**Fix.** The samples and the counts that scale them both leave out the redirected leg, if a sidecar on the host passes requests on. A redirect alone is no sidecar. The sidecar's leg stands for all clients, so their requests are no longer kept apart.
Test: `Sampling.ARequestThatASidecarPassesOnCountsOnce`.
