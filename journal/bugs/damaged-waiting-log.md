# Damage to the waiting log went uncounted

State: fixed. Tests: `HarmedLog.EveryWaitingRecordIsKeptOrCounted`, `Log.ALostEndIsDamageIfItWasSyncedAndTornIfNot`, `CheckedFile.ReadsBareAndIntactMessagesButNoDamagedOne`.

The outside check (seed 6) reported 36 exported records that were lost and not counted. We guessed that the reader had taken damage for a torn end.
That guess was wrong. The run's history shows that the collector counted exactly 36 as `damaged log` 0.7 s after its restart. The judge looked for the count only in the process that had been sent the records.

Reading the code for the guess did find four real faults:

- A loss was known only from a later entry of the same piece. A piece's last entry, a cut file and a deleted file went uncounted.
- Eight damaged bytes cost all of a piece's earlier entries too, since each entry names only the one before. That is why 36 were lost. The scan now bridges the gap.
- A span was called complete though the span before it, whose open connections it inherits, had lost records.
- Templates and the saved catalog had no checksum. Damage that still parsed would have decoded or placed records wrongly.

| Way to count a lost end | Verdict |
| --- | --- |
| A running count in each entry | It says nothing of what follows the last intact entry, and needs a new format. |
| A list of all waiting pieces, in another file | Exact, but 2.4 MB ten times a second for 15,000 hosts. |
| One total of unstored records | A stored piece whose mark is lost comes back, and hides as many lost records. |
| **The records between the oldest needed entry and the end, in another file** | Chosen: 40 bytes. It never counts too few, and too many only by stored records whose proof is damaged too. |

The store's logs already go on past damage, count it, and are restored from the second copy. Its other files have checksums.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.
