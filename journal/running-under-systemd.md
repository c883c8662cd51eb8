# Running the package as a new user would

## The problem

The units had only been imitated, with `setpriv`, on machines that have no systemd. The package lists had only been used on a machine
that already had most of Debian's development packages.

## How it was tried

- A minimal Debian 12 from `debootstrap`, with only git added, cloned the repository from a local URL and ran `scripts/package`. It passed
  at once, in 24 CPU minutes. The test and lint lists were then installed there.
- A second one, with systemd, was booted under qemu's software emulation, once with Debian's Linux 6.1 and once with the 6.12 from
  backports. It followed [the deployment guide](../docs/deployment.md), with all ten nodes and an agent on the one machine.
  qemu 7.2 crashed the 6.12 kernel twice in its slab allocator, just after a `cmpxchg16b`, until that instruction was turned off (`-cpu Nehalem,-cx16`).

Emulated timers run too late for holds, so the agent there loaded its programs, recorded, and rightly refused to mark. Marking with only the
agent's user and three capabilities is what the [real stack](../docs/real-stack.md) runs.

## What it showed

| seen | cause | change |
| --- | --- | --- |
| In a rolling restart, all three controllers aborted at once, and two again later | gRPC 1.51's retry filter reads the status of a stream that ended without one, which a stopping etcd can cause | The filter is off. No retry policy was set, and every caller has its own |
| `coverage` had 18 unexplained channels on a host with no traffic | They were Ripplemap's own | The leader leaves out connections to the cluster's nodes |
| `systemd-analyze security` gave the nodes 2.4 and the agent 2.9 | Cheap restrictions were missing | 1.5 and 1.8 |
| The guide never installed the operator's config, and didn't say how to get the newer kernel | | Both are steps now |

The agent refuses to start without any one of its three capabilities, and names it. Stopping it left no device or qdisc behind on 6.12.

The filter for Ripplemap's own connections could have been in the agent. It is in the leader because a flow exporter reports those
connections too, and because only the controllers' config lists every node.
