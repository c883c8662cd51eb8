# `health` counted the TCP handshake in a latency

State: fixed

**Found by** the outside check (by a model), once it judged latencies.

**How it showed.** On new connections, medians of about 420 µs were given as about 510. Pooled calls were right to a few percent. The manual says that a latency begins with the request's first bytes, and is within a fifth.

**Cause.** A client's agent gives a connection's first request the time of its SYN, and `CallTimer` times from that.

**Fix.** The request keeps its SYN's time, since that is when its caller began the call, and the tests of claims need that. The agent now also records how much later the request left, and `CallTimer` times from then. An older agent's calls have no latency.

**Cost.** A message takes 16 bytes of memory in place of 12. A batch has one more column for outbound requests, at its end, where 0.4.0 doesn't read. We measured neither.

**Test.** `CallTimer.TheTcpHandshakeIsNoPartOfALatency`, `RecorderTest.MarksAClientsRequestsWithTheirHandshakeAndTheirKind` and `Codec.KeepsTheMarksOfRequestsAndKnowsAnAgentThatWroteNone`.
The outside check, at a tenth of its load with 15 faults, then found none of 2,277 latencies wrong. It failed on two other counts: a cluster that did not recover from one fault in time while other tests shared its three cores, and no pulse of five requests.
