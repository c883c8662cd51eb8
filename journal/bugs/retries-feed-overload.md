# Retries fed an overload

State: fixed, as far as it can be

**Found in** runs at peak on a machine short of CPU, where the wait for an acknowledgement grew from 5 to 112 s.

**Cause.** By reading, three limits each answered slowness with more work. A copy that took 10 s was sent to a third collector, and then failed, so the agent sent it again. At 512 MiB of backlog, streams were ended with up to
8 messages unanswered. And one commit took the whole backlog, so a disk that worked could pass the 3 s that mark a stall, which ends streams too.

**Fix.** A copy waits up to 2 minutes for a peer that answers heartbeats, and is given up as soon as one fails. Over the backlog's limit, a stream is read one message at a time. A commit takes at most about 32 MiB.

A fourth showed on real processes, with three collectors stopped for all but 0.3% of 45 s, under a million records a second. Their peers' answers came late, so they refused new messages, and each refusal ended a stream
whose earlier messages were still being stored. Of about 4,600 batches, 2,729 copies arrived twice. A refusal now waits for the answers to the messages before it, and 507 did, in one run each. Both builds
caught up within 2 s of getting their CPU back, with every record.

**Not shown.** We could not repeat the collapse at its own size: simulating 20 million requests a second did not finish in 4 minutes on three shared cores. With 200 hosts sending flat out to two collectors on one core,
no wait passed 1.2 s and none of the three limits was reached. The builds before and after took 13.0 and 11.7 million records a second, with 66 and 266 moves of agents, in single runs at a load of about 50.
Agents still send again when they move to a quicker collector, and a site with too little CPU still falls behind.
Neither can be mended. To its agent, a collector that is behind looks the same as one whose disk will never answer, so an agent that never sent again would wait for ever at a dead disk.

**The slow one still got them twice,** which that argument had overlooked. The quicker collector sent its second copy to the host's first choice, which is the one that the agent had just left. The agent now names that one, and it comes last
(`Overload.ACollectorThatIsSlowToStoreABatchIsNotSentItAgain`).
That test still failed, and showed a second path. The peer that had the second copy compared its minute with the others', found no first copy yet, and restored it to the slow collector. While no peer has changed, it now gives such a copy 10 s from the minute's last batch.
So only a collector that is twice as quick gets a batch again. In a site of two machines there is no third to turn to.

**Where all disks were slow, a third copy was still sent.** A test that counts every copy in the site found it: a peer that had not been called lately passed for a quick one.
A third copy can't speed up an acknowledgement while the collector's own is unsynced, so it now waits for that, unless the peer is silent (`Overload.WhereEveryCollectorIsSlowOnlyABatchsTwoCopiesAreSent`: 3 copies before, 2 after).
One repeat remains, and the tests bound it: the quick collector to which an agent moves may have the second copy already.

A tester (a model) once saw one of five etcd members stay unhealthy for 2 minutes after an overload. We stopped two, three or all five for 89 to 99.9% of 80 s, in four runs. Each time all were healthy within 4 s, and none had erased its disk.

**Tests.** `Overload.ABacklogSlowsAnAgentDownAndRefusesNothing`, `ARefusalWaitsForTheAnswersToEarlierMessages`, `SlowPeer.IsNotGivenUpOnWhileItAnswersHeartbeats`. The limit on a commit has none.

**Cost.** The backlog can pass 512 MiB by a message or two for each agent. It is refused at 2 GiB.
