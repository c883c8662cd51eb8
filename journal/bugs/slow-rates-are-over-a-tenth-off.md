# The rate of a slow call can be over 10% off

State: open

**Found by** [measuring the rates](../request-rates.md).

**How it showed.** At half a call a second, 2% of the published rates are over 10% from the arrivals' true rate.

**Cause.** A rate is shown from 30 calls on, and such a count scatters by 18%. Even the longest average then has about 450 calls.

**What failed.** We made a rate of random arrivals wait for 625 calls, which are good to 4%. None was then wrong at half a call a second, but 99.6% were unknown, and they were published again with every summary. Six other tests of rates failed, so we took it out. The cure is to publish each rate's own interval, which we have not tried.

**Test.** `KnownIssue.ASlowRateIsSometimesOverATenthOff`.
