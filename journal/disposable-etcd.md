# etcd keeps nothing across a restart

This replaces [the rules for trusting a member's disk](etcd-members.md). It became possible once [the replicas kept everything](one-keeper.md).

## The problem

The supervisor had to keep every confirmed write through old, empty and damaged disks, and four reviews had each added a rule. Testers (models) still found:

| case | 0.3.1 | now |
| --- | --- | --- |
| One old or empty disk while another member joins (B41, B42, N4) | Down for good | Publishes again after 4 s |
| Each sync takes 0.4 s under etcd's leader (N6) | Changes took 13 to 22 s, and `pause` 7.4 s | Changes take 1.3 to 1.6 s, and `pause` 1.2 s |
| A member on a link of 5 Mbit/s is cut off for a minute (N5) | Not serving after 150 s and 160 MB | Serves after 18 s and 17 MB |
| A site is lost for good (N7) | Detectors stayed at 503, and `init` would not remove it | Publishes after 2.2 s. A cold start of the other two sites publishes after 4.6 s |

Each figure is from one run of the tester's script, on four cores of a machine whose load was about 60.

## Options

| option | verdict |
| --- | --- |
| Resume on a disk that is provably the last one, and found anew otherwise | Not built. It keeps the marks, the pulse in `/dev/shm` and the comparison of keys, only to save a join that takes a second |
| Resume on any disk, since nothing rests on it | Not built. A member with an old log makes raft panic, so a join is needed anyway, and a node should catch up before it votes |
| Never join: found anew whenever a member returns | Not built. It is the least code, but every restart of a member would stop holds and publishing for 3 s |
| **Always start empty. Join a quorum, or found anew** | Chosen. There is one way to start, and the supervisor has no file at all |
| Join as a learner | Dropped. A direct join leaves no fewer live voters than before, and etcd 3.4 admits only one learner, so a dead one blocked the rest |
| Give seats only to the members that answer | Not built. Two of five could then hold a quorum while the other three found another |
| Move the lead off a slow disk | Needless. With `--unsafe-no-fsync`, etcd no longer waits for its disk |

The decisions are one class with no I/O, `Helm`. None of them can cost safety, so they are only timers: 5 s for an election, 0.3 s if too few members run for one, and each doubles when it was in vain.

## The narrow link

From reading raft's design, and not measured: a leader that probes a lagging member sends it up to 1 MiB of entries for each heartbeat that it answers, so a link that needs seconds for one such message never drains.
Taking heads and settings out of etcd would shrink the log, but [costs more elsewhere](one-keeper.md#options). A new seat doesn't help, since a new member replays the same log. So a member that lags for 15 s beside a leader in reach
has etcd founded anew. A member that is only cut from the leader must not, or two members would take turns at it for as long as the cut lasts.

## What went wrong

- The first join asked for the list of members after adding its seat. An only member has no quorum from that moment, so a cluster of one could never grow: it was founded anew every 10 s. The real etcd's test found that. The simulation did not, as its model of a join has no such call.
- The first `pause` waited for the collectors' copy as well. With 30 ms between sites that passed the client's 0.5 s for one controller, so it went round all three, and took 2.7 s. That copy is now made in the background.

## The simulation

`controller/simulation` runs the real replica, archive, registry, testimony, publisher, editor, keeper, reads and `Helm` on one thread. We first planned fibers, or rewriting those as state machines.
Neither was needed: every call to another machine passes through the simulated network, which may run other threads' steps, a fault or seconds of time before and after it, or keep the call for later.
That gives nested interleavings and late messages, though not every order of two long operations. The elector's loop is written again in the model, in about 40 lines, so a slip in the real one would not show.

3,000 schedules took 76 s of one core, and none broke a promise. The faults of 0.3.1 are put back in the model, not in the product:

| put back | first seed that finds it | as |
| --- | --- | --- |
| Settings are confirmed by etcd alone (N2) | 11 | A confirmed pause is gone |
| A version is in force before the collectors have it (B43) | 21 | A version goes back, or is used twice |
| The lease is in etcd alone (B65) | 11 | Two leaders act at once |
| etcd is founded only once (B41, B42, N4) | 2 | It does not recover |
| An empty etcd needs every controller (N7) | 4 | It does not recover from a lost machine |

The last but one is cruder than 0.3.1, whose members could also resume from their disks.

## The price

- Two members that restart together now cost a founding and a new term, about 3 s, where they used to resume.
- A cluster of one member was disturbed every 10 s by a new member that could take a seat but not run. [That is fixed](bugs/etcd-disturbed-by-a-member-that-cannot-run.md).
- etcd 3.7 has removed `--experimental-peer-skip-client-san-verification`, which we no longer use. Our other flags are all in etcd's source at 3.8.0-alpha. Only Debian's 3.4.23 was run, as neither it nor conda-forge offered a later one.

## Deleted

`member/wal`, `hidden`, `obstacle`, `restart`, `roster` and `disk`, learners, space alarms, the comparison of keys, `init`'s refusal to move a quorum, and the runbook's five procedures.
