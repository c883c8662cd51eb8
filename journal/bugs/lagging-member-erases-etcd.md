# One lagging member had a healthy etcd founded anew

State: fixed

**Found by** a review of 0.4.0's design (a model), and seen by an independent tester of the servers (a model), who blocked one member's Raft port.

**Cause.** Founding was the cure for a member that etcd floods with the same entries over a narrow link, and nothing told that from any other lag. The supervisors' patience also had no limit.

**Fix.** A lagging member joins again by itself. Snapshots are taken every 100 entries, so that it gets few entries. Two tests that asked for the founding now ask that there be none.

**What failed.** A plain limit of 50 s on the patience. In the simulation, an etcd that is starved of CPU and needs longer to start was then founded for ever. So the patience still doubles while foundings are in vain, and the limit applies once etcd has served.

**Test.** `Steering.AMemberThatLagsJoinsAgainAndNeverFoundsEtcdAnew` and `EtcdMembers.OneThatCannotCatchUpJoinsAgainAndTheOthersKeepTheirData`.
