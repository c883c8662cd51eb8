# A chart that needs no volumes, and loses and leaves nothing

## The problem

One `helm install` has to work on a cluster with no volume provisioner. Copies must go to different zones, no node may hold another's key, and an uninstall must neither lose anything nor leave anything on the nodes.

## Tying a server to its disk

| Option | Why not |
| --- | --- |
| One StatefulSet with `hostPath` and anti-affinity | Nothing brings a pod back to its node. If all restart, each may start empty elsewhere |
| Helm's `lookup` picks the nodes | It returns nothing under `helm template`, and so under the tools that use that |
| A hook makes a PersistentVolume with node affinity for each server | Chosen. The same pods then also work with a storage class |

I reasoned the first two away, and didn't build them. The hook was needed anyway, since Helm's certificate functions can't put a role in the subject.
It calls the same code as `ripplemap init`, so the chart has no second copy of the configs' layout, and it took up joining with one line.

With two zones, copies only go to different nodes. Naming the zone as the machine would put two of three controllers on one machine, and would stop all records whenever the lone server of the other zone is down.

## Keys

All pods of a StatefulSet mount the same Secrets. `subPathExpr` would hide the others' keys from the container, but not from the node. So each server is a StatefulSet of one.
Kubernetes would then restart all at once on an upgrade, so they are `OnDelete`, and a hook restarts them in turn. That took 37 s on the lab. The price is that `kubectl rollout` doesn't work on them.

Agents keep their key and budgets in memory-backed `emptyDir`s. A new pod thus holds nothing for its first minute, and in return has no folder of the node's.

## Uninstall

Without volumes, the map is on the nodes, so "lose nothing" and "leave nothing" conflict. The hook moves a backup into the namespace's Secrets, and only then sweeps the nodes. If it can't, the data stays.
On the next install, agents can't start until the restore is done, because the backup has the pause and the budgets. A pause survived an upgrade, an uninstall and an install on the lab. The last day's records don't.

## An uninstall that keeps the records

That design deleted the day's records by default, and the only way to keep them was an option. The wrong assumption was that a backup is all that a server has.

| Option | Verdict |
| --- | --- |
| Always leave the folders | Safe, but every short trial would litter three nodes |
| Add the records to the backup, through the collectors' API | Not built. It stores one copy for two, but needs a new right to write any host's records, and misses those acknowledged after the backup |
| Refuse to uninstall when the data is too large | Not built. Most real clusters could then not be uninstalled without an upgrade first |
| **Pack each stopped server's folder as it is, and leave all if any doesn't fit** | Chosen |

Servers then start from their own disks, as after a power cut. So the `save` and `restore` hooks, `Insist`, the barring of agents and `servers.keepData` are gone, and it works when the servers are down.
The price is size: the lab makes about 1.5 MiB a minute for each server, so the default 256 MiB hold about an hour of it. Beyond that, "lose nothing" wins over "leave nothing". A pack also can't be unpacked onto a storage class, which a backup could.
The Secrets `ripplemap-backup-N` of the unreleased design are no longer read. Joined, they are a `tar.gz` of a folder that `ripplemap restore` takes.

`churn.py` ends with three uninstalls: one that packs, one with no room to pack, and one that deletes. Every record came back after the first two, and the first and last left nothing.

## An uninstall that leaves the data

The packer and the sweeper then destroyed data in two ways ([one](bugs/uninstall-packed-the-wrong-folder.md), [two](bugs/leftover-sweeper-wiped-servers.md)). "Leave nothing" was the wrong demand for a store, and the first row of the table above was right.
The folders now stay, and the volumes are the record of where they are.

## What went wrong

- etcd's supervisor needs a writable `/tmp`, which only the first real install showed. Its crash loop was a fair test of the upgrade hook, which replaces unhealthy servers first.
- Rates read 32 to 38 a second for a true 40 to 42. The estate closes a connection after about 20 requests, and the agent took the first ones of each for a handshake. It now does so only if they differ in length.
