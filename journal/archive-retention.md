# An archive that starts quickly and levels off

## The problem

Each controller walked the whole chain of releases at its start, and kept an entry for every test and every file in memory. It was not healthy until it had read every file again. Nothing was ever deleted.
By arithmetic, 40,000 services make about 240,000 tests and 10,000 versions a day, so a year would have taken gigabytes of memory, and a restart hours. No archive of that age was made or timed.

## The index

| option | verdict |
| --- | --- |
| SQLite or LMDB | Not built. Neither checks its pages, so a flipped bit could say that a version doesn't exist. They would also bypass the watch on hanging disks |
| An index that the leader writes into the chain | Not built. An empty disk could answer sooner, but every lost index file becomes a case for backups and restores, and an empty disk must fetch everything anyway |
| **Each controller's own volumes** | Chosen. They are immutable files with checksums, and any doubt about one means making the index again |

A volume has 64 files of tests by hash, so the history of a pair reads one small file of each volume. A search for experiments goes from the newest volume back, and ends once it has them all.
In the unit test, a restart with 42 releases in volumes of 4 reads 2 releases.

## Retention

| question | choice |
| --- | --- |
| By which clock? | The time for which the cluster has had a leader. By the date, a clock that leaps a year, or a restore of an old backup, would have deleted the history |
| Keep a pack while any of its tests is needed? | No. With 256 tests in a pack, a few removed edges pin nearly all packs. The needed tests are copied out |
| Copy them into a new release at the head? | That was my first design. A wait's test and the `depends` that it rests on could then expire in different turns, and old tests came after newer ones. They now go into one **remnant** behind the oldest release, which each turn sifts again |
| Delete what the chain doesn't lead to? | No. That would take the files of a restore that is still being uploaded. A replica deletes only what it reaches from the expired releases, oldest first |
| Keep one version a day for ever? | Not built. Retests are daily, so that would keep nearly every test |

Two things turned up while writing it. A new layer can have the same content, and so the same name, as an expired one. So a file is noted five minutes before it is deleted, and storing it again clears the note.
And `diff --from` a time before the oldest version would have called every edge new, so it is now refused.

A review reads the whole chain once, in the background, every 11 days. A pack that no controller has stops all expiry until a restore has given it up.
