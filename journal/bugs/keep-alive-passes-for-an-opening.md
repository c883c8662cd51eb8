# A subscriber's keep-alive passed for the opening of a connection

State: fixed

**Found by** an independent tester (a model), just after connections had stopped lending their proofs.

**How it showed.** A server pushed every 2 s by its own timer, and its subscribers sent a keep-alive every 2 s by theirs. The map had a false `waits` within 30 s.

**Cause.** The records didn't tell when a connection closes, so a second of silence was taken for its end. The next message then "opened" it, and each push was an answer. We had just given openings a label in the kernel, but kept the guess beside it, because the simulator had no such label.

**Fix.** Only the kernel's label shows an opening, and the simulator gives it too. Silence only decides which connections are forgotten.

**Cost.** A pool that is used less than once a second now needs its pauses, like any other. Agents of 0.5.0 show no openings.

**Test.** `Talk.APushIsNoAnswerToAKeepAliveWithTheSamePeriod`, with `ARarelyUsedPoolIsShownByItsPauses` as its control.
