# A restore guessed which rules were newer, so it dropped exemptions and revived deleted calls

State: fixed

**Found by** a tester (a model), and the second case by reading.

**How it showed.**
- After a total loss, an older backup was restored by mistake, and then the newer one. The catalog kept the older rules in silence, and an exempt service got 15 holds.
- A cluster that began anew was founded from the config's catalog. A declared call that had been deleted more than 16 catalogs before the backup came back, which opens a perimeter.

**Cause.** A restore took descent from the settings' order and the catalogs' times. But the settings outlive a lost catalog, for which an old one then stands in, and every adoption renews the time and pushes an earlier catalog out of the list.

**Fix.** The settings record the descent of the catalog that they name: an entry for each catalog that an operator gave, with its blob and a hash of its rules. Adoptions add none, and a stand-in gets its own descent and not the lost one's.

| what the descents show | result |
| --- | --- |
| One has the other's last entry | It wins, in rules and in listed entries |
| They have parted, at a catalog that can be read | Both sides' changes since then are kept. If that changes the backup's rules, the restore says so and pauses |
| A new cluster was founded with rules that the backup's once had | Those count as old |
| Nothing, as with backups of 0.6.0 that are over 16 catalogs apart | Exemptions and `never` rules are kept. A declared call that only one side has is left out, and named |

The entries are in the settings and not in the catalog, since each map has a copy of that. The hash also shows when an older release has changed the rules without adding an entry.

Where both sides changed one rule, the one that doesn't allow holds stays.

**What failed.** The first fix gave 0.6.0's settings no descent, and fell back on the catalogs that both lists of earlier ones share. A tester (a model) showed that a stand-in's list lacks the very catalog that it came from, so a change that was undone looked like none. Such settings now take their earlier catalogs for their descent (`AChangeThatWasUndoneBetweenTwoBackupsWithNoDescentStaysUndone`).
The same tester found that the catalog at which two have parted is soon in no backup. Either side now stands in for its rules, if its hash is the same (`AnOrderThatTouchesNoRuleLeavesThemToTheNewerBackup`).

**Cost.** Up to 64 entries, or 4 KiB, in the settings.

**Tests.** `RecoverSettings.TheNewerBackupWinsThoughAnOlderWasRestoredFirst`, `RulesOfTheFoundingCatalogThatWereDeletedLongAgoStayDeleted`, `WithNoKnownDescentItKeepsTheSafeSideAndSaysSo` and `ChangesSinceAnOlderBackupAreJoinedWithTheNewerOnes`.
