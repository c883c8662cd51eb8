# A retest with no bets removed true edges

State: fixed

**Found by** `DependsRestart.ACorrectedEntryIsProvedAgain`, once the simulator's hosts stalled and rested by default.

**How it showed.** A catalog's correction put three true `depends` of a chain in doubt. On eight seeds without stalls, all were proved again within minutes. With stalls, two of them were removed as `unconfirmed` after an hour on four seeds of eight.

**Cause.** The retest's hour counted each span in which the last callee could be held. But every step of a chain needs holds, and each of those records had a step with a statistic of exactly 0, so with no bet. We infer that its host was resting. The rule took "not ahead" for "behind".
It is as old as the retest, but matters more now that an upgrade puts every stored `waits` and `depends` in doubt.

**Fix.** Before a day of retesting, a claim leaves only if its test has had 20 marks and is not clearly ahead. One function, `HasFailed`, decides that.

**Cost.** A false edge that gets no bets stays for a day, stale, where it stayed an hour.

**What failed.** The first fix covered only `depends`, and asked only for a statistic below 0. A few shams with no mark give that to a true edge too. A doubted `waits` still left after an hour without holds.

**Tests.** `FormatTwoStateTest.AWaitThatGetsNoHoldsStaysInDoubtForADay`, and `DependsRestart.AnEdgeInDoubtOutlastsTheRestsOfItsChainsHosts`, whose run removed two true edges before the fix. `ACorrectedEntryIsProvedAgain` allows half an hour, and now asks for hosts that don't stall, as it had before.
