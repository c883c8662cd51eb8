# One lost release cuts off all versions and tests before it

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Every controller loses the third of four releases, and a restore gives it up. The first version and its test can't be found, though their files are intact.

**Cause.** Only a release names the one before it. See also [the fix that lets backups go on](lost-file-blocks-backups.md).

**Fix.** None yet.

**Test.** Expected to fail: `Chain.KnownIssueALostReleaseCutsOffTheVersionsAndTestsBeforeIt`.
