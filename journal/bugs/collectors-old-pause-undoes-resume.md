# A returning collector's old pause undoes a resume

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A collector died just after a pause that was given while etcd was down. It returned after 101 more pauses and resumes, and the cluster paused.

**Cause.** The settings list their last 100 pauses, and any other pause that a collector had passed for a new one.

**Fix.** The settings' last 500 commands, which have the pauses' IDs, count too. An older pause is dated by the settings that its collector has beside it. It has ended if those are older than the whole list and than the last resume.
The collector drops it in the step in which it takes newer settings, since it would look new afterwards. A controller that is cut from the others stops sending its pause once the collectors' settings have it.

**Rejected.** The replicas' test for forgotten pauses needs settings that took the pause in, and this collector died before it got any.

**Cost.** Settings travel to the collectors with up to 4 KB of pauses' IDs.

**Tests.** `Testimony.APauseThatOnlyTheCommandsStillListIsNotNew` and four of `ReturningCollector.*` failed before their fixes. The fifth shows that an old pause with no later resume still counts.
