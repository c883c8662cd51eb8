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
