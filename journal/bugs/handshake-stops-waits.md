# A plain wait is not proved if clients shake hands first

State: open

**Found by** an independent tester of the new rules for claims and answers (a model).

**How it showed.** Each client opened a connection, made one exchange as a TLS handshake or a login does, and asked at once. Each request waited for a database, for 1 to 15 ms. 0.4.0 proved the wait in about 40 s. Now it was not proved in 330 s, in two runs, and in 34 s without the handshake.

**Cause,** from reading. A request right after a handshake looks like an acknowledgement, so only holds on such requests can show that the next message answers it. At this spread each hold wins about 0.08 nats, so it takes about 60. We suspect, but did not measure, that the service gets far fewer once its calls are proved.

**Weighed, and not built.**

- Trusting a connection's second exchange. An acknowledged greeting and a first push have the same records, so false waits would come back.
- Betting on the quickest fiftieth, and not the quickest tenth. By calculation that saves only a third of the holds.
- Holding a service's requests for as long as most of its answers are unshown. That seems right, but the detectors don't report that share.

**Test.** `KnownIssueOfTalk.FewHoldsShowNoUnsteadyAnswerAfterAHandshake`.
