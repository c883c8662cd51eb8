# Requests in three writes got a third of their gain

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A proved edge's clients began to send each request in three writes, as a chunked POST does. Its interval became 0 to 0.35, for a true gain of 1.

**Cause.** Each piece counted as a request, and the calls were divided by that count.

**Fix.** For gains, a message that another follows on its connection, and that gets no answer, is no request.

**Wrong guess.** Counting such pieces as extra turns. An estimate with no upper end then rose to 2.4. By reading, they passed for untimed requests, whose added time is made up for.

**Cost.** Where one message answers several requests, the upper end is higher. The request rate [still counts each piece](two-writes-double-the-rate.md).

**Test.** `Following.TheGainStaysWhenRequestsBeginToComeInPieces`, which gave 0.34 before. The tester's scene now gives 0.79 (0 to 1.04) on real processes.
