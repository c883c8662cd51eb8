# An etcd that was starved of CPU was founded anew for ever

State: fixed

**Found by** [a short outside check](../third-review-of-depends.md) on two crowded cores. It reached generation 6, and never served.

**Cause.** The supervisor took an etcd that had not served for a while to be stuck. Its wait doubled with each founding, but only up to 20 s, and one good read set it back to 5 s.
A founding kills every member, so an etcd that needs over 20 s to start never did. The simulation missed it, because its etcd started at once.

**Fix.** While a majority of the members are known to run, the wait is twice the longest recent outage, with no limit. Ten seconds of service take one second off it.
The short, limited wait stays for the case in which too few members run, since waiting can't mend that. To lift the limit of the one old wait would have been less code, but a few quick foundings during a power cut would then have delayed a needed one by minutes.
To watch etcd's CPU time for progress was not built: a member that campaigns in vain also uses CPU.

**Test.** `Schedules.RecoverThoughEtcdIsStarvedOfCpuOnNewSeeds` makes each start take up to two minutes, with a stall of 8 s each minute, beside the usual faults. 300 such schedules and 1,500 usual ones passed.
`Steering.EachFoundingInVainGetsTwiceTheTimeUntilEtcdHasServedForLong` has the rule itself.
With three real members whose `etcd` slept 25 s before it started, ed23c205 was at generation 9 after 150 s and had never served. The new code served after 63 s, in generation 4.
