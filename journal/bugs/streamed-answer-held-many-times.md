# A streamed answer was held many times, and earned its client credit

State: fixed, but for a stated assumption

**Found by** a tester (a model), with Go's `net/http` and its reverse proxy, and default settings.

**How it showed.** A service sent a line in each 150 ms for 20 s. 44% of its client's calls were held, and one of them three times, for 8.1 ms.

**Cause.** After five seconds without a turn, each message of a server's was taken for a push to a subscriber. It counted as a request, earned credit, and could be held.

**Fix.** A subscription and a streamed answer have the same packets, until the answer ends. So a server that has been asked, or may have been, now gets ten minutes before its messages count as pushes. Until then they are one answer, which earns nothing and meets one hold at most.

**Cost.** The proofs that need holds on a subscriber's pushes begin ten minutes after it subscribes, or after the agent starts. Never holding pushes would need no assumption, but would lose those proofs for good.

**Test.** `LongRequestTest.AStreamedAnswerIsOneRequestAndIsHeldOnce`.
