# Replacing a lost leader without waiting for its lease

## The problem

Publishing must resume within 10 s of losing any machine at peak. It had taken 9.55 s, at only 2.6 million records a second, and the
benchmark hit the worst machine only by chance: the one where both the controller and etcd lead. It now always takes etcd's leader down.

Reading the path showed that most of the time was waiting, not work:

| step | time, by the settings |
| --- | --- |
| etcd elects a leader | 1 to 2 s |
| That leader renews every lease, and adds an election timeout to it | 3 + 1 s |
| The new controller asks every replica for its newest head, and waits for the frozen one | 1 s |
| It loads the state, runs a round and publishes | the rest |

## Options

| option | verdict |
| --- | --- |
| A 2 s lease, and quicker etcd elections | Not built. A leader whose etcd member freezes needs 1 s to turn to another, so healthy leaders would lose their lease |
| Depose a leader that doesn't answer a follower | Not built. Two controllers that are cut off only from each other would depose each other for ever |
| A heartbeat key instead of the lease | Not built. Steady writes would make a restarted etcd member's comparison of keys fail |
| Keep a mapper warm on each follower | Not built. Loading turned out to take under 0.8 s |
| **A challenge in etcd** | Chosen. A follower that can't reach the leader writes a key, and ends the claim if the key still stands 1 s later. A healthy cluster writes nothing, and a leader that is only out of one follower's reach answers |

Nothing that must be right rests on the lease: the head moves by a transaction on the claim, and plans are fresh only from the leader's
last look at etcd. So deposing a living leader costs only time. The lease stays, for a leader that answers its peers but has lost etcd.
The followers' probes also tell a takeover whom not to wait for.

## Results

On 4 shared cores at 400,000 records a second, with one seed, the four losses of the leader took 6.0, 5.1, 7.7 and 10.3 s before, when etcd's
leader was hit only by chance. They took 5.0, 4.0, 5.9 and 7.8 s after, always with it. In the slowest, the first round waited 3 s for a CPU.

On a quiet machine at 3.1 million, 24 such losses took 3.3 to 6.3 s ([control-promises.md](control-promises.md)). The old code
was not run there, so part of that gain over 9.55 s is the machine's. A freeze is slower than a kill, as a new client may spend 3 s
on the frozen controller first, and its change then needs a second round.

One of those runs had an election more than its faults explain, which no figure showed. We did not find its cause.

## A request that outlives its sender

Following a client through a freeze showed a hole. It gives up on the frozen controller, and another confirms its change. The first wakes
with the request in hand, loses its compare-and-swap, reads the settings again and applies the change once more. An old resume could so end a
later pause. This was found by reading: one run of 142 faults with the new checks of settings didn't hit it.

Checking that the caller is still there leaves a gap before the commit. Instead each attempt names the revision that it found, so at most one
attempt succeeds, and none after any other change. It costs one more read.

The HTTPS API could have demanded a revision too, which would break every script that follows its page. A deadline in the request would need one as well, and clocks
that agree. So `revision` is optional, and without it the server reads the revision first, then checks that the caller has not hung up, and commits only at that
revision. In that order there is no gap: a change that the caller made after giving up either precedes the read, and then so does the hang-up, or fails the commit. A hang-up that
never arrives defeats it. The page sends the revision that it shows, and not one fetched on the click, since that fetch could be the request that waits.

## One lease in place of the challenge

The challenge is gone: [control-promises.md](control-promises.md#a-deposed-leaders-plans) says why. A successor is now elected 2.0 to 2.3 s after most faults, whatever their kind. etcd's election timeout went from 1 s to 0.5 s, so that its
election fits inside that wait.

The benchmark now also cuts machines off, and a leader's machine has a collector, a detector and etcd's leader too. These have `--cuts --services 1000 --hosts 200 --rate 3e4 --faults 48`, at a load of 80 to 200, with data in memory:

| seconds until a change was read: median, worst | two sites | three sites |
| --- | --- | --- |
| leader killed, 8 times | 3.0, 3.9 | 3.1, 4.0 |
| leader frozen, 8 | 3.3, 4.1 | 3.1, 4.1 |
| leader cut off, 8 | 3.3, 3.8 | 3.4, 3.9 |
| another controller, 12 | worst 2.9 | worst 2.9 |
| a collector and a detector, 12 | worst 1.2 | worst 1.2 |
| longest wait for an acknowledgement, all 48 | 0.41, 0.60 | 0.41, 0.75 |

The old code, with 500 hosts and two sites, took 3.0 s at the median and 4.0 s at worst in 24 faults. So closing the breach cost no time, and gained none.

- **A read could wait a second for a silent controller.** If it met a version that was on the replicas but not yet in etcd, it waited for every answer. It no longer waits for one that is known to be failing.
- **An earlier run of 36 faults had two of 11 s.** Both fell in a stall of the whole machine, which hit another benchmark at the same time.
- **The 13.9 s on 1,000 machines does not time the failover.** The checker counts until a change that began after the fault is read, and at 4,000 services it pauses 20 s between changes. The true figure is unknown, but no higher.
- **At 4,000 services on 1,000 hosts with 6 controllers,** nine losses of the leader took 3.4 to 6.6 s, and four of them over 5 s. Acknowledgements took up to 5.1 s. The load was 170 to 240, and threads waited for a CPU up to ten times as long as they ran.
  The election still took 2.2 s, and the rest was loading, a round and a save. Keeping shards loaded across a change of leader would remove most of that, and was not built.
  A second try with two sites, and the detectors at a low priority, met a load of 730. We stopped it after one fault, which took 13.8 s.
