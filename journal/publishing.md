# A version comes into force together with the evidence behind it

## The problem

An edge may go only by a recorded test. If a new leader resumed from evidence older than the published map, its first
map would lack edges that no test had removed. The mapper's state is too large for etcd (14 MB, 80 s into a
4,000-service mesh, against a request limit of 1.5 MB), and it must outlive any machine.

## Options

| option | verdict |
| --- | --- |
| A rare checkpoint, and a replicated log of reports to replay | Not built. Replay must reproduce every round's decisions exactly, across program versions too, or the replayed map differs from the published one. And the log would be a third copy of what collectors and detectors already hold |
| Save the map and the state on their own schedules, and merge the published edges into an older state | Not built. It needs a second way for a claim to enter the mapper, used only after failures |
| Save the whole state with every version | Chosen, on the guess that it would be affordable |

It is. At 2 million records a second on a shared machine, saving, compressing and syncing the state, the map and the tests
and moving the head took 144 to 361 ms for each of 13 versions. Reports newer than the save stay with the detectors, which
send the same bytes to a new leader. Only if the detector has gone too are they computed again from the records.

That made a separate publishing thread unnecessary. One thread absorbs, runs the round and publishes, and if it can't
publish, the leader resigns. There is no half-working leader to reason about.

## Names are hashes

A deposed leader can still write to disks. With files named by version it could overwrite its successor's version 8 with
its own. Named by SHA-256, its files are merely unused, and the same name detects damage.

## Surviving a restore of etcd

Revisions go back with a restore, so transactions compare values, and the fencing number is our own. Each replica keeps
the newest head proposed to it. A new leader asks enough replicas to meet every write, and carries on from the newest.

The first design had a leader propose its takeover to the replicas too. Working through it showed a hole: a takeover that
never reached etcd leaves a high term on one disk, which later outranks a long, real history. Now a takeover is written
only to etcd, so only a term that has been in force can appear on a disk.

Two faults were found by reading, after the tests passed:

- The state was restored under the newest catalog, so a placement changed just before a failover kept its evidence. The
  head now names the catalog that the state was saved with.
- With etcd and two disks empty and the third away, the two would found a new cluster whose clock-based term outranked the
  real one. An empty etcd now needs every controller's answer.

Reads had a hole too. Between a restore and the next takeover, a controller that never learned of the last version could
serve the one before, and only clients that remembered their highest version refused it.

| option | verdict |
| --- | --- |
| Notice the restore, by etcd's revision or cluster ID | Not built. A controller that was cut off has seen neither the lost revisions nor, perhaps, the old ID |
| Have each read write "in force" back to a quorum | Not built. Reads would wait for disks, and fail when they are full |
| Ask the replicas whether any has been proposed a later version | Chosen. It reads only their memory, and takes the first answers that suffice |

A later version on a disk may be on its way into etcd, or lost from it, and a reader can't tell which. So it waits up to
half a second for etcd to catch up, and then refuses. The price is that a lone controller no longer serves the newest map.
`status` is exempt from the quorum, because it is needed most when there is none.

## Old versions

Consecutive maps of the same 4,000-service run, 12.7 MB each before compression, with the `zstd` program:

| level | whole | against the one before | against the fourth before |
| --- | --- | --- | --- |
| 1 | 1.18 MB, 0.03 s | 0.52 MB | 0.77 MB |
| 3 | 1.01 MB, 0.03 s | 0.50 MB | 0.67 MB |
| 9 | 0.85 MB, 0.13 s | 0.48 MB | 0.64 MB |

The guess was that differences would be tens of times smaller. They are when little changes (4 kB for one version), but
50,000 unexplained flows carry rates that change all the time. Level 3 replaced level 1. Differences are taken against a
whole map and never chained, so a version needs at most two files.

That still came to 4 GB a day, and old versions must stay readable, so none can be pruned. Of 3,430 unexplained entries in a map of 400
services, half had a new rate 15 s later. We moved the rates into a column of their own, and expected a gain of several times.

| 20 maps, 15 s apart | whole | first difference | mean |
| --- | --- | --- | --- |
| plain | 114 kB | 31 kB | 50 kB |
| rates apart | 107 kB | 14 kB | 37 kB |

Most of the rest is new edges, which every difference repeats until the next whole map. Chained differences would avoid that, but a new
leader would have to unpack the whole chain, and at peak it already takes up to 9.6 of its 10 s. So the larger gain comes from publishing
less often: once a minute after a leader's first hour.

Two simulated days of 100 services then showed what is left. The second day's first 22 hours stored 3.1 MB of maps in 624 versions, 0.28 MB of
tests and 0.18 MB of releases. Chained differences would have made the maps 1.8 MB. A factor under two is not worth a third format, nor a
version that needs a thousand files. Replaced catalogs were the one thing kept for ever that no version refers to, and now go after an hour.
