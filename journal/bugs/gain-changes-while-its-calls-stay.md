# A gain that changes while its calls stay keeps its old interval

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service begins to wait for only a quarter of its calls. Four hours later its gain is still 1.00, between 0.82 and 1.03. If it stops making the other calls instead, the gain is 0.25.

**Cause.** A settled pair rests from pulses, and only its retest or a change in the number of calls wakes it.

**Fix.** A settled edge is pulsed for ten minutes in each hour. That alone left the gain at 0.83, with a lower end of 0.59, because the interval of ten minutes is too wide to rule the old gain out.
So a stretch is also compared with the earlier ones by plain standard errors. A false alarm only makes the measurement start again.

**A smaller fall,** from 1 to 0.7, still had an interval from 0.86 three hours later, at 12 requests a second. The comparison asked for a fifth of the gain plus four standard errors, and now asks for the larger of the two.
At two requests a second the gain stays at 1.00, and did so with three standard errors too. Ten minutes bring about a dozen holds there, which can't show such a change.

**Cost.** A settled dependency pulses for a sixth of the time, where it used to rest. A change that ten minutes of pulses can't show, as at a noisy or quiet service, is still averaged with the past until the retests forget that.

**Test.** `Gains.FallWhileTheirCallsGoOn`, and `Gains.FollowASmallFall`, whose scenes were seen to fail. `Gains.SayThatTheyAverageOverAChangeThatWasTooSmallToShow` has the quiet service.

**What is published.** No test can show such a change from a dozen holds, so the edge has `gain_since`. The gain and its interval are averages over at most the time since then.
