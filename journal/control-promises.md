# Holes in the control plane's promises

## Reads from the past

etcd 3.4.23 can answer a linearizable read with old data after a process has been paused (etcd-io/etcd#20418). The leader vouched for its plans with such a read, so a pause could have been missed.

| option | verdict |
| --- | --- |
| Require a newer etcd | Not in Debian 12 |
| Write a heartbeat key and read in the same transaction | Not built. The revision would keep rising, which upsets a restarted member's comparison of keys |
| **Read in a transaction that also deletes a key that never exists** | Chosen. It takes its turn in the log as a write does, and changes no revision |

It costs a sync of etcd's disks, seven times a second for the leader and once for each client's read. Followers' polls promise nothing, and keep the cheap read. We did not reproduce etcd's fault;
the test uses a stand-in whose plain reads are stale.

`ripplemesh bench failover` then showed a read failing for 3 s with only one member frozen. While etcd elects a leader, sound members lose what they are asked, so the read spent a second on each of them and a third on the
frozen one. The client went next to the frozen controller, and publishing took 7.4 s. Shorter timeouts would have made every read fail on slow disks. Instead a read now asks the next member after 250 ms, and keeps the earlier attempts open. Clients try connected
controllers first. The same fault then took 2.3 and 4.2 s. In 0.2.0, at 3 million records a second, the worst of 60 faults took 6.3 s, with a median of 2.8 s.

## Total loss

With all controllers and etcd emptied, the cluster founded itself again and served version 1 after version 80. Empty disks look the same as new ones, so the evidence must come from elsewhere.
Collectors already keep the highest term on disk. A cluster is now founded only if most collectors answer and none has had a leader. The price is that a new cluster waits for them.
Asking at every takeover would also catch old snapshots of all disks. It was left out: a term that only etcd knew of, before etcd was restored, would stop a sound cluster.

## A late resume

We had kept `revision` optional for HTTPS, and trusted that a caller who gave up would close its connection. Behind a proxy or a cut that close never arrives, and a late `resume` undid a confirmed `pause`.
It is now required. A `pause` may still omit it, because stopping must be easy, and a late one errs on the safe side.

## Idle readers

The HTTP library gave each connection a thread, so 64 idle readers locked out `pause`. A thousand threads would only have moved the limit. The server now uses Boost.Beast, where one thread waits on every connection.
Changes have their own small pool, so busy readers can't delay them either.

## Two sites

A version needed copies in two sites, so with controllers in only two, one frozen machine stopped publishing. The promise is about machines, so there a majority now suffices.
A write still waits half a second for the second site unless that is known to be failing. With three sites the rule is unchanged, as a majority within one site would weaken it for no gain.

## Detectors cut from collectors

Holds went on for 45 s, because the leader asked only whether it could reach each of them itself. Pausing when reports stop would be end to end, but flow exporters' reports are normally 90 s late.
So each detector probes every site's collectors four times a second, and says which it can't read. The same probe sets its health. Before, only a scan did, and a detector with no hosts never scanned again, so it stayed at 503.

## Exempt callers

Removing rules was not enough to spare an exempt service's own calls: a callee's holds on requests delay every caller. Plans now list the addresses of hosts with exempt services, and the kernel holds nothing of theirs.
That list is in every plan, so past 200 hosts no request is held at all.

## Old versions in memory

Thirty reads of old versions took a controller from 0.9 to 6.6 GB, which malloc's arenas then kept. A controller now returns free memory every 5 s, holds a parsed map only while a question needs it, and indexes
new versions ahead only while questions keep coming. At 8,000 services, thirty reads in turn of seven versions took one from 258 to 812 MiB, which is its four cached indexes and its shard's growth.
Four would be too many at 40,000 services, so only two large ones are kept, and old versions load one at a time. That size was not measured.

## Three breaches that we had accepted

The list of known breaches still had three that software could prevent. None had broken a promise in a run, and each rested on a guess.

### A deposed leader's plans

A follower could end a claim 1 s after challenging it, but plans stay fresh for 1.9 s. The guess was that they did no harm.

| option | verdict |
| --- | --- |
| The successor sends no plans for 1.9 s | Not built. Two leaders' plans would never overlap, but the old ones would still outlive their leader |
| Give the leader 1.9 s to answer a challenge | Not built. The wait starts only after a probe has failed and etcd has a leader again, which is 1 to 2 s late. etcd's own lease and a resignation would each need the same care |
| Shorter freshness | Not built. A vouch, a push and a heartbeat can already be 0.95 s old between them |
| **Each vouch is the renewal** | Chosen. The leader already went through etcd's log to vouch, and now writes its clock there. A follower that sees no renewal for 2 s takes over by compare-and-swap |

That replaced both etcd's lease and the challenge, and the wait overlaps etcd's election. [We had rejected it](failover.md) because steady writes upset a restarted member's comparison of keys.
Comparing at one revision cured that in three lines. Two details were found by thinking about the worst case:

- If etcd's leader dies with ours, the last renewal may show only after etcd's election, and the 2 s would start then. The stamp before it tells when it was made.
- A renewal is sent to several members, and a late copy could hide a newer one. So the stamp may only rise.

The price is that a clean stop, a failed term and a new cluster all wait the same 2 s. A restore no longer deletes the claim. The leader sees the new head and stops renewing.

### A late pause

A `pause` without a revision looks the same whether it is fresh or was stuck in the network, so we first thought that only a required revision would do.

| option | verdict |
| --- | --- |
| Require the revision | Breaks every script that follows 0.2.0's page, in an emergency |
| Always redirect to a URL with the revision | `curl` without `-L` would exit 0 and pause nothing |
| Refuse it for some minutes after a resume | Just after a resume is when a pause is most likely to be urgent |
| See whether the caller has hung up | What we had. Across a cut, the hang-up never arrives |
| **Date the request by its connection** | Chosen. It can't have been sent before the TLS handshake, or before the previous answer. The server notes the revision then, and redirects only if a resume has come since |

A new connection is never redirected unless it races with the resume. For that, servers look at the revision every 0.2 s and a resume is confirmed only after 0.4 s.
Safety rests on neither time, as an old revision only causes a needless redirect. A proxy that terminates TLS is itself the caller, and its delays can't be seen.

### The verdict on etcd's data

See [etcd-members.md](etcd-members.md#making-the-verdict-harmless).
