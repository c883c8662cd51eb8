# A server that every request needs was "under 0.1%"

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** Each of 20 requests a second called a bank at one of 1,000 addresses. Its blast radius said "under 0.1%" and "~0 ms slower". The line of entry points also vanished while rates were unknown.

**Cause.** The map stores an unknown rate as 0. The questions took that for no calls in some places, and for one call a request in others.

**Fix.** Rates, shares and gains are each an `Interval`, which by default runs from 0 to no end. A single figure is given only if the interval is narrow. A call that is too rare for a rate has its count of the last minute in the map, and `CallRate` adds counts before it judges them. The bank now has a share of 96%.

**What failed.** We first meant to publish an interval for each entry. The sum of a thousand intervals of one call each says nothing, since their scatters add up in full. Pooling in the mapper can't work either, because a group is chosen by the question. A count of a call that has just begun is only a floor, or a busy new call would look rare.

**Cost.** On a simulated map (`generate --services 120 --hosts 45 --rate 6000 --seed 7101`, 20 minutes), all 1,363 rows had an estimated gain. Now 925 have one, 105 show `?`, and the rest show a range. A section's rates are drawn again after each summary while it has a recent call without a rate.

**Test.** `Amounts.AnUnknownRateIsNeitherNoneNorOneCall`, `CountsThatAreTooFewAddUpToARate`, and `Spread.KnowingLessNeverMakesAnAnswerSurerOrWrong`, which takes figures out of generated maps.
