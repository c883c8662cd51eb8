# `health` counts the TCP handshake in a latency

State: open

**Found by** the outside check (by a model), once it judged latencies.

**How it showed.** On new connections, medians of about 420 µs were given as about 510. Pooled calls were right to a few percent. The manual says that a latency begins with the request's first bytes, and is within a fifth.

**Cause.** A client's agent gives a connection's first request the time of its SYN, and `CallTimer` times from that.

**Fix.** None has been tried.

**Test.** The outside check fails with "p50 ... is too high". There is no quick test yet.
