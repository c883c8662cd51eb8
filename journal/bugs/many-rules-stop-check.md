# With 40,000 services and 200 rules, `check` and the scrape never answered

State: fixed

**Found by** an independent tester of the inputs (a model).

**How it showed.** `check` ran into its deadline of 20 s on a map without calls.

**Cause.** Each rule asked for a whole blast radius by its services' names, and each name was compared with all the earlier ones.

**Fix.** A rule uses the search alone, by IDs, and words only the pairs that it lists. Selectors are looked up in an index, rules about the same services share one search, and the others run in parallel.

**What failed.** With 200 rules about different services, on a map of 234,000 edges and 440,000 seen calls, the first fix still took 46 s on four cores, mostly in tracing suspects that were named already. Stopping there left 8 s, with the loading of the file. Keeping the verdicts for the next scrape would not help, since the map's rates change every 15 s.

**Test.** `ManyRules.AreCheckedAtTheCatalogsLimits`.
