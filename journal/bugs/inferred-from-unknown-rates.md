# Unknown rates made a false `inferred` row

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** In a cluster's first minute, and beside 1,000 outside clients, a caller was inferred to depend on a service that none of its requests reach. `check` called the rule against it broken.

**Cause.** A caller's share of a service's requests was its rate over the sum of the known rates, or 1 if none was known.

**Fix.** The share is the least that the caller sends over the most that the service may get. The callers' sum counts only if it is known and agrees with the service's own rate. Otherwise the own rate counts, with a fifth added, and without one nothing is inferred from shares. A wait is ruled out, and a detour ignored, only by rates that are known.

**What failed.** Using the own rate as it stands is not enough. With a measured 100 and a caller of 100, forgetting a second caller's 5 would turn 95% into all.

**Cost.** A chain may stay `possible` for the minute in which rates are unknown.

**Test.** `Spread.NothingIsInferredFromAnUnknownRate`.
