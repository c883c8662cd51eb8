# A watched instance was held when its agent returned to a new leader

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** A rule allowed holds only on staging. Production's agent was stopped for a minute, the leader restarted, and production got 30 holds in the 61 s after the agent's return.

**Cause.** A new leader gave each instance the wish of its whole service, from which a silent host's watch had been left out. By reading, a rule that changed while an agent was down didn't reach its instances either. And nothing enforced the assumption that a silent host holds nothing, though its agent may still reach the collectors.

**Fix.** A new leader, and each change of the rules, judges every lease again by its row, under each command and unit that the row has. That can only tighten it, until the program is reported. The leader's plans give no budget to an adopted service on a host that is unheard. Such a host's labels also yield to those of the others.

**Cost.** If only a rule by command allows a program whose row has several commands, it is watched from a change of leader or of the rules until its agent's next report.

**Test.** `Adopting.AWatchedInstanceIsNotHeldWhileItIsUnheardNorWhenItsAgentReturnsToANewLeader`, `Adopting.ANewRuleReachesAProgramThatItsAgentHasYetToFindAgain` and `Estate.NoExemptionOrWatchIsEverLost`.
