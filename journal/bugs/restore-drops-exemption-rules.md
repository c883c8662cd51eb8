# A restore dropped the backup's rules

State: fixed

**Found by** an independent tester of the operator's tools (a model), on 0.4.0. After a total loss, one adoption in the new cluster made the restore keep the first `init`'s rules. The backup's exemption was gone, and the exempt host was held.

**Cause.** The later catalog was guessed from a time that adoptions and joins also set, and its lists won whole unless they were empty. Reading found three more ways. Sixteen adoptions pushed the founding catalog out of the settings, so that every old entry counted as changed. A join changed a host's entry in the same way. And a service that the backup had retired came back.

**Fix.** The catalogs are merged against the one that both come from, entry by entry and rule by rule. The time only settles what operators changed on both sides, and the loser is named. A restore that may lack later settings pauses the experiments.

**What lost.** A second time, set only by operators, would not help with the catalogs that 0.4.0 has stored, and one small change by an operator would still have replaced whole lists.

**What failed.** An independent tester of the fix (a model) found two new bugs in it. A new cluster may be founded with a catalog that is newer than the backup, and its new exemption then passed for one that the backup had removed. Now a rule counts as removed only if one of the backup's kept catalogs had it. The fix also sorted merged rules by strictness, which moved a catch-all ahead of a rule with a longer `longest_request`. Now each side's order stays.

**Cost.** After a total loss, experiments wait for `ripplemap resume`.

**Test.** `JoinCatalogs.AnAdoptionInANewClusterUndoesNothingOfTheBackup` and its neighbours, `RecoverSettings.ManyAdoptionsInANewClusterUndoNoChangeEither` and `RecoverSettings.PausesOnlyIfNothingRemembersTheLastSettings`.
