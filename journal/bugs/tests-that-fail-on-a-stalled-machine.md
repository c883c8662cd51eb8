# Three tests failed now and then

State: fixed

**Found by** runs of the test suite beside other work. No limit of any of them was changed.

**`EtcdMembers.EachThatRestartsTakesANewSeatWhileTheOthersServeOn`** failed in one of eight runs of 0.4.0 on two crowded cores. etcd had not been founded anew, as was feared. The test's own new connection to a healthy member timed out. The test gives a member 10 s, but a new connection gives up after 3 s.
With a member frozen for 5 s, such a read failed after 3 s, and a second one was answered. The test now tries again within its 10 s. That the first failure had this cause is an inference.

**`Overload.WhereEveryCollectorIsSlowOnlyABatchsTwoCopiesAreSent`** once counted three copies, at a load of over 100. Pauses of the test's process, of 0.2 or 0.6 s, did that in 3 of 24 runs.
A peer that is silent for 150 ms is meant to get a stand-in. The test now makes another try if it saw a stall of 75 ms during one that had more copies, and any other such try fails. It then passed 48 runs of 48 with such pauses.
It failed again at such a load, since it watched only its own thread, and a collector's may wait on another CPU. It failed in 6 of 48 runs on two crowded cores, and in none of 20 at real-time priority. It now also reads how long each thread has waited for a CPU, and a try with two copies is still needed.
Summing the waits over a whole try excused too much, as a second reader (a model) pointed out. Single waits of 75 ms excused too little, and 3 of 48 runs failed. Waits of 75 ms within any 150 passed all 48.

**`kubernetes_system`** failed for [calls that were under way as an agent started](ownerless-record-stops-egress-policies.md), which is fixed.
