# After a restore, two keys could hold one host's name

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model), by reading.

**How it showed.** Only in a unit test. A host joins after the backup, and its agent is off after the restore. Another host joins under its name, and both keys are good.

**Cause.** The restored catalog doesn't know the first key, and a check-in with an earlier key was taken for no news.

**Fix.** Such a check-in revokes the earlier key.

**Cost.** The first host must join again under another name. A revocation covers all keys up to a date, so it can't end the later one alone.

**Test.** `Door.ANameThatIsGivenAgainAfterARestoreHasOneHolder`.
