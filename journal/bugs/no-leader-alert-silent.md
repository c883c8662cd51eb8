# `RipplemapNoLeader` never fired when etcd lost its quorum

State: fixed

**Found by** an independent tester of the operator's tools (a model). With two of three etcd members dead, the old leader reported `leading 1` for all 160 s that were watched.

**Cause.** The gauge followed events, and a leader that hears nothing from etcd has no event: it rightly keeps its term, in case etcd returns.

**Fix.** The gauge is 1 only while the last confirmed renewal is younger than a lease. Stepping down at that point was the other option, and would turn each hiccup of etcd into an election.

**Test.** `Controllers.ALeaderWithoutEtcdIsNotShownAsLeading`.
