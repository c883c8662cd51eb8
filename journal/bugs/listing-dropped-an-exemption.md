# Listing an adopted service dropped its exemption

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** The exempt pay-9000 was listed as `payments`. `apply` asked nothing, and 25 holds followed.

**Cause.** The check for heirs read hosts and ports from catalog entries, and an adopted service's entry had none.

**Fix.** It also reads [footprints](../limits-follow-programs.md), so it covers exemptions by rule too. A service that is listed under its own name gets its limit as a budget.

**Cost.** A footprint has no container's address, so listing any container's address asks about each limited container on that host.

**Test.** `Adopting.ListingALimitedServiceNeedsAnHeirUnlessItKeepsItsName`.
