# Rates froze, and rules stayed kept, while no version could be published

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** With two of three collectors down, a call still had its rate 194 s after it had stopped. Only `status` told of the outage.

**Cause.** Only the head names the rates and the silent hosts, and it doesn't move while a version is due whose number can't be reserved. Readers didn't check its age.

**Fix.** The controller that serves the current map compares the head's time with the cluster's agreed time. After 90 s it serves the map with `stopped_since`, every host silent and no rates. That covers any cause of a stop, and needs no leader.

**What failed.** With only that, the tester's script still failed. A leader that can't publish resigns, and each takeover gave the head a new time, which would also have kept the alert on a stale map silent. A takeover now keeps the time, and `Recovery.ATakeoverGoesByTheVoteOfClocks` expects that. An independent tester of the change (a model) then found that `check FILE` and `diff` read the newest stored version. They now read the current map too.

**Cost.** The map has one more field, which no stored version has.

**Test.** `MapAssembler.AMapThatHasStoppedHasNoRatesAndOnlySilentHosts` and `Succession.AMapThatNoLeaderAddsToHasStopped`.
