# The rate of a slow call can be over 10% off

State: fixed

**Found by** [measuring the rates](../request-rates.md).

**How it showed.** At half a call a second, 2% of the published rates are over 10% from the arrivals' true rate.

**Cause.** A rate is shown from 30 calls on, and such a count scatters by 18%. Even the longest average then has about 450 calls.

**What failed.** We made a rate of random arrivals wait for 625 calls, which are good to 4%. None was then wrong at half a call a second, but 99.6% were unknown, and they were published again with every summary. Six other tests of rates failed, so we took it out.
We then gave rare calls a memory of 2,500 counts in place of 100. Wrong readings only fell from 2.0% to 1.9%. In the hour after a step from 0.5 to 0.6 a second, they rose from 13% to 45%, so we took that out too.

**Why no average can do.** A step of a fifth takes some hundreds of calls to notice, which is a quarter of an hour here. Until then any single figure is over 10% off for one of the two rates. After five minutes of a new call, 32% of readings were.
What is left is to publish each rate's own interval, which we have not tried.

**The last fix.** No count can be exact, so [each rate is a range](../message-labels.md). It allows for the sampling error of the last three minutes. The best guess is no longer promised to within a tenth.

**Test.** `RateRange.HoldsRandomArrivalsThroughStepsOutagesAndNewLeaders`.
