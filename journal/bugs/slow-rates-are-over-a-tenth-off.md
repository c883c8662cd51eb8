# The rate of a slow call can be over 10% off

State: open

**Found by** [measuring the rates](../request-rates.md).

**How it showed.** At half a call a second, 2% of the published rates are over 10% from the arrivals' true rate.

**Cause.** A rate is shown from 30 calls on, and such a count scatters by 18%. Even the longest average then has about 450 calls.

**What failed.** We changed nothing. Waiting for a count that is always good to 10% would leave each call under one a second without a rate. The cure is to publish each rate's own interval, which the questions could now carry.

**Test.** `KnownIssue.ASlowRateIsSometimesOverATenthOff`.
