# Running the package as a new user would

## The problem

The units had only been imitated, with `setpriv`, on machines that have no systemd. The package lists had only been used on a machine
that already had most of Debian's development packages.

## How it was tried

- A minimal Debian 12 from `debootstrap`, with only git added, cloned the repository from a local URL and ran `scripts/package`. It passed
  at once, in 24 CPU minutes. The test and lint lists were then installed there, and the tests and the web page's linters run.
- A second one, with systemd, was booted under qemu's software emulation, once with Debian's Linux 6.1 and once with the 6.12 from
  backports. It followed [the deployment guide](../docs/deployment.md), with all ten nodes and an agent on the one machine.
  qemu 7.2 crashed the 6.12 kernel twice in its slab allocator, just after a `cmpxchg16b`, until that instruction was turned off (`-cpu Nehalem,-cx16`).

Emulated timers run too late for holds, so the agent there loaded its programs, recorded, and rightly refused to mark. Marking with only the
agent's user and three capabilities is what the [real stack](../docs/internals/mesh.md#real-software) runs.

The tests ran there on two cores, in 13 minutes: 67 of 69 passed. The cores were shared with other real-time work, and in `run_system` and `stack_system` the
controllers could not answer for many seconds; in the second, etcd missed its deadline. We did not establish why. Both passed on two reserved cores, and 24 more starts of the first one's
cluster, three at a time on two cores, all marked. The lab now asks again when a read is refused.

## What it showed

| seen | cause | change |
| --- | --- | --- |
| In a rolling restart, all three controllers aborted at once, and two again later | gRPC 1.51's retry filter reads the status of a stream that ended without one, which a stopping etcd can cause | The filter is off. No retry policy was set, and every caller has its own |
| In 12 more restarts of etcd members, no controller aborted, but one supervisor died of a double free after it had stopped | Not established. Exit handlers that free OpenSSL's state under gRPC's threads would fit | The program skips its exit handlers. That was not tried again under systemd |
| `coverage` had 18 unexplained channels on a host with no traffic | They were Ripplemap's own | The leader leaves out connections to the cluster's nodes |
| `systemd-analyze security` gave the nodes 2.4 and the agent 2.9 | Cheap restrictions were missing | 1.5 and 1.8 |
| The guide never installed the operator's config, and didn't say how to get the newer kernel | | Both are steps now |

The agent refuses to start without any one of its three capabilities, and names it. Stopping it left no device or qdisc behind on 6.12.

The filter for Ripplemap's own connections could have been in the agent. It is in the leader because a flow exporter reports those
connections too, and because only the controllers' config lists every node.

## Nodes that share a machine

All nodes ran as one user, so a collector could read a controller's keys and the operator's token.

| option | verdict |
| --- | --- |
| `DynamicUser`, with the keys as credentials | It moves the state to `/var/lib/private`, under operators who have mounted a disk on it |
| A fixed user for each node | It must exist before the unit starts, which is one more step for each node |
| Hide the other nodes' folders | Not enough: `/proc/PID/root` of another node leads back to them |
| That, and a user namespace for each | Chosen. Owners and paths stay, so an upgrade is a restart |

Ten nodes ran under Debian 12's systemd 252 in qemu, one with a file system mounted on its data folder. A shell entered a collector's namespaces as its user. Under the
old unit it read a controller's key, token and memory, and under the new one none of them, whether started fresh or on the old unit's data. The tests have no systemd,
so they only check that the unit keeps these settings.
