# A percentile could be over a fifth off

State: fixed

**Found by** the outside check, once: a 90th percentile was 20.8% too low, from 238 calls.

**Cause.** That run's records are gone, so this is from reading. The whole fifth was allowed for the requests that could not be timed. The guess within a bucket, which is 19% wide, came on top, and so did the gap to the next latency in a thin tail.

**Fix.** The true percentile is bounded by the edges of its buckets, with the untimed requests at either extreme, half a sample of slack, and the sampling error of thinned records. A figure is given only if one is within a fifth of both bounds.

**Test.** `CallTimer.APercentileIsWithinAFifthOrUnknown`.
