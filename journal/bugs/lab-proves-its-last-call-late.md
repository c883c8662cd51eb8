# A caller's tests could keep a quiet service's own call unproved for good

State: fixed

**Found by** `kubernetes_system`, in four runs on crowded cores, and then in a full test run with no other load.

**How it showed.** Seven calls were proved within two minutes, but `payments` to `ledger` was not after five. `ledger` is exempt, so only holds on the requests of `payments` can prove that call. Its short connections earn about ten holds a minute.

**Wrong guesses.** For a long time we blamed crowded cores, which make each hold tell less. Then one passing run showed that half of the holds went to replies, and we took that for the whole of it.

**Cause.** We kept the records of a run that failed. For 105 s on end, `payments` made 13 holds on replies and no trial at all on requests. Three rules met. A caller's test of dependence had the same limit as the unproved call, since limits differ by twentieths of a budget that is worked out from messages. Trials on requests leave a hold for the pulses while those are owed one, and trials on replies don't. So the replies took each hold as it was earned, the pulses stayed owed, and the requests never had their turn. It lasted as long as the caller's test was open, and the stricter tests of `waits` had made that much longer.

**Fix.** A rule is urgent if it serves a call that is under half an hour old and within three minutes of a verdict. While an instance has an urgent rule, its other rules stop at half of their limit.

**Since.** Three runs beside compilers proved that call by 127, 126 and 133 s. Before, three had taken 121, 195 and over 300 s, the last two side by side.

**Cost.** Waits on such an instance are tested later. [The cost of the fixes](../cost-of-the-fixes.md) has the recall.

**Test.** `Planning.ACallersTestOfDependenceGivesWayToAnUnprovedCall`.
