# `health` adds the handshake to a call's latency

State: open

**Found by** the outside check.

**How it showed.** For callers that open a connection for each request, the median was about 90 µs above their own kernel-timed logs, which was up to a quarter of it. Pooled and UDP calls were right.

**Fix.** None has been tried.

**Test.** None that is quick.
