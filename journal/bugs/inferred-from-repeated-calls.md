# Repeated calls made a false `inferred` row

State: fixed

**Found by** [scoring simulated maps](../inferred-chains.md).

**How it showed.** 5 of 118 inferred rows were false, and each would break a rule.

**Cause.** Where no share was measured, one call for each request was taken for every request calling. A tenth of the requests with ten calls each has the same rate and the same gain.

**Fix.** The guess is deleted. A step's share counts only if it was measured. A service's only caller is still inferred.

**What failed.** A higher limit on repeats would only move the line.

**Cost.** On a simulated map (`generate --services 120 --hosts 45 --rate 6000 --seed 7101`, 20 minutes), 7 rows were inferred and 2 were false. With this and [the fix for unknown rates](inferred-from-unknown-rates.md), 1 is inferred, and is true. The others are `possible (waits)`. Very busy instances have no measured share, so they lose the most. The real stack's cover was not measured again.

**Test.** `Spread.ATenthOfTheRequestsMayMakeAllOfTheCalls`.
