# `health` timed TLS tickets in place of replies

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** HTTPS calls that all took over 100 ms had a median of 4 ms.

**Cause.** Under TLS 1.3 the server's tickets follow the request, and passed for its reply. The true reply was skipped.

**Fix.** If the server speaks again before the client does, and that would add a fifth, the request counts as untimed.

**What failed.** Timing to the server's last message would be right here, but wrong for a stream or a late goodbye.

**Cost.** Such calls, and replies that come in slow parts, have no latency.

**Test.** `CallTimer.TlsTicketsAreNoReplyAndAGoodbyeIsNoRequest`.
