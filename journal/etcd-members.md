# When an etcd member may trust its own disk

## The problem

etcd holds the head of the map, and versions must never go back. Raft assumes that a member remembers what it has
acknowledged. A member restored from a snapshot doesn't, and nothing on its disk says so.

With plain etcd 3.4.23 and three members: copy member 2's folder, kill 3, write a key, kill 1 and 2, restore 2's
copy, start 2 and 3. They elected a leader and served the old value in 3 runs of 3.

## Options

| option | why not |
| --- | --- |
| Restart in place, and replace the member when etcd fails | etcd doesn't fail in the case above: 2 and 3 are happy |
| A counter on disk that the peers remember | Not built. The only peer that saw the newest count may be the one that is down |
| Replace the member at every start | Safe, but impossible without a quorum, so a power cut everywhere would need an operator |
| With no quorum, start everyone once all are present | The old disk and the lagging member can still win the election without the third |

## The choice

Replace the member whenever the others have a quorum and its disk is in any doubt. That one rule covers old, empty and
damaged disks, with no attempt to tell them apart. It joins as a learner, so a failed join never costs the quorum.

Without a quorum, supervisors read the last position in their raft logs and compare. Only a bare majority starts,
and it includes the longest log, so no election can avoid that log's vote. This needs every member to answer.

That would leave a plain crash of a second member waiting for the first, perhaps for a lost site. So a member also
resumes if it can show that its files are the very ones that it last ran on: the same inode and change time, in the
same boot. A copied-back folder fails this, and so does any reboot.

The first version used that test only when there was no quorum, and otherwise replaced the member at every start. But
a replacement leaves two voters for some seconds, and a disk lost in that time ends the quorum for good. An ordinary
restart shouldn't open that window. Now a continuous disk resumes.

That brought back damage in place. The guess was that `--experimental-initial-corrupt-check` would catch it. It
didn't: with one letter changed in its database, the member started and served the wrong value to a linearizable
read. So the supervisor first runs etcd on a loopback port that no client knows, compares all keys with the other
members', and replaces the member if they differ. With no quorum there is nobody to compare with, and such damage
goes unseen.

## The two-voter window

Random faults hit it (seed 109). A member's disk filled, etcd failed, and it was voted out to join again. Within 50 ms a second
member came back with an old disk. One voter of two was left, and nothing ever served again.

| option | verdict |
| --- | --- |
| Don't replace a member whose disk is only full | Not built. It closes one way into the window, and a reboot is another |
| Let any last good disk force a new cluster | Not built. That disk may have lagged behind two that are only full |
| Force it only while a third member is joining | Chosen. With two voters every committed entry is on both |

We concluded that nothing could be lost, and a test agreed. A review of the code then found that it was unsafe:

| hole | shown by | now |
| --- | --- | --- |
| **A confirmed write was lost.** A forced etcd drops the entries that its log doesn't mark as committed, and that mark is saved only with the next entry | Write, kill both voters, erase one: the old value came back in 2 runs of 2 | The supervisor first appends a record that commits the whole log. A write that was never confirmed may take effect, which etcd allows |
| **The cluster split.** A member whose etcd fails to start tells the others that its disk is lost, but didn't count itself so. Two such voters each went on alone | Keep both from their ports for 5 s: a later write was missing from a member in 2 runs of 2 | A member that was refused never goes on alone, nor one that is behind another log |
| A promotion could succeed unheard, so a member that said it was joining could be a third voter | Reading only | It stops saying so before it first asks |

Removing the feature would have been simpler than writing to etcd's log, but brings back the outage of seed 109.

## The price

- A member that reboots while another is down waits for that one. That costs time, where the alternative can lose a
  version.
- etcd refuses to add a member until the others have been connected for 5 s, so restarts in quick succession are
  slow: three replacements in a row, with the cluster's start, took 19.6 s on a shared machine.
- A second disk lost during the two-voter window still needs a restore if the last voter reboots too, or the joining
  member's supervisor restarts or has just asked for its vote.
- The supervisor reads and writes etcd's write-ahead log, a format that etcd could change.

`tests/etcd` runs the sequence above against the supervisors, and the key survives.

## A healthy answer before the start

The test of three replacements in a row failed in 2 runs of about 5, with "connection refused" from a member that had just been found
healthy. I first suspected the recovery above. The cause was in every role: `/healthz` was served before the role had set its first
problem, so a node said "ok" for its first milliseconds, and a collector for as long as it read its disk. Asking as soon as the port opened gave "ok" in 40
starts of 40, and now in none. A node now begins unhealthy, and its role says when it has started. The test is unchanged.
