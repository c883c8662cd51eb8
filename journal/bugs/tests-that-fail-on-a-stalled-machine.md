# Three tests fail now and then

State: open

**Found by** runs of the test suite beside other work. No limit of any of them was changed, and none has a quick test yet.

**`EtcdMembers.EachThatRestartsTakesANewSeatWhileTheOthersServeOn`** failed in one of eight runs of 0.4.0 on two crowded cores. etcd had not been founded anew, as was feared. The test's own new connection to a healthy member timed out. Why is not known.

**`Overload.WhereEveryCollectorIsSlowOnlyABatchsTwoCopiesAreSent`** once counted three copies, at a load of over 100. It was not traced.

**`kubernetes_system`** failed for [calls that were under way as an agent started](ownerless-record-stops-egress-policies.md), which is fixed.
