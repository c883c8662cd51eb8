# No full run of the outside check has passed on the last fixes

State: partly fixed

**Since then,** [a whole run with an upgrade has passed](../outside-check-of-0.6.0.md#the-runs) on 45e8a4db, and so has a shorter one with a lost site. Both had `--scale 0.1`, and a judge that allows more of rates than it did.
No single run with all faults and the lost site has passed. One run had three delays of 6 ms whose cause wasn't found. The rest of this file is the first report.

**Found by** the outside check, on f758b769, with 50 faults at `--scale 0.1` and the seed 392057. The machine was also building and running other clusters.

**What held.** Acknowledged records, versions, settings, pauses, claims, gains and `health` had no breach. The most that was held in a clock minute was 1.78%, and pulses ran throughout.

**What the machine caused.** It ran out of process IDs for a minute. Six nodes then ended with "Resource temporarily unavailable", and the check blamed one agent and one collector for the records that they had not yet stored.

**What was not explained.** Each was seen once.

- `status` counted one hold over 5 ms, and none at the end. Its site had been lost for good and an old backup restored in between, so the count went with that site's collectors.
  The leader now merges all sites' counts and keeps them in the head (`Sharding.ANewLeaderCountsTheOverrunsOfASiteWhoseCollectorsAreLost`). A backup that is older than a lost site's overrun still lacks it, since nothing that survives knows of it.
- A caller saw one hold over 5 ms that its agent neither counted nor rested for. Every core was compiling at the time.
  That run can't be replayed, so we looked for each way in which this can happen. The check times a message from before its sender's system call, and calls any delay of over 5 ms an overrun if a stall leaves 0.9 ms of it unexplained.
  So a stall that ends before the agent sees the packet, with a hold on time after it, passes for one. With a slow firewall at the caller standing for that stall, the caller saw 24 to 47 ms, the kernel timed holds of 2.3 to 2.8 ms, and the agent rightly counted none.
  Now that another CPU ends a late hold, a stall must hit one of a few short moments to stretch it, so stalls just before a hold are no longer a small share. A stall after the release is counted, for a request and for a reply
  (`DelayLineTest.AStallAfterTheReleaseMakesAnOverrun`, `AStallOnAHeldReplysWayToALocalClientMakesAnOverrun`). We take the first for the cause, without proof, and have not changed the check.
- A joined host's call was listed under its callee's name, and also once with only the callee's address and a count of 0. Such earlier calls should take the adopted name. Two causes that give this were since [found and mended](earlier-calls-keep-old-names.md), though the run itself was not repeated.

**A fault of the check.** An agent that has lost its counts waits a minute, and the check allows a minute from just before that agent starts. So after a crash loop it can fail by under a second. The check has not been changed.

**Test.** Only `tests/outside/check.py` shows these.
