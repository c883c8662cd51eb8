# Sparing an exempt caller that no plan has heard of

## The problem

A plan lists an exempt pod's address a second or more after its first call. Pods already spared each client for its first 20 s, but reading the code showed three gaps:

- An address that had been silent for under 30 s passed for the same pod. The lab hands one over in a few seconds.
- A rule for replies names addresses, so it held the replies of whoever had the address next, with no wait at all.
- Plain hosts, and pods in another /8, took no client for a pod.

## Options

| Option | Verdict |
| --- | --- |
| Take every silence of 2 s for a new pod | I wrote this first, and dropped it before running it. A client with one connection at a time, which moves among three nodes twice a second, is silent that long at a node after about a quarter of its visits. It would never be known for 20 s |
| Tell pods apart by their packets | By my reading, TCP's timestamps and ports depend on the node's secrets and on the addresses, and not on the pod |
| Have the caller's agent mark an old pod's SYNs, as in the IP ID | Exact, but the agent would change packets. Not built |
| **Use 2 s only where an exempt pod is expected** | Chosen |

A pod is bound to its node before it starts, so the plan can tell of it before its first call, by sparing the empty address. That races with the pod's start, since a plan takes up to a second.
An instance that has had an exempt caller therefore expects one anyway, which settles the common case of a rollout with no race.

What is left needs three things at once: a callee that has had no exempt caller, a pod that outruns the plan, and an address that called the same host in the last 30 s. docs/identity.md states that as an assumption.

## The cost

Replies to a pod that lives for under 20 s, such as a CronJob's, are no longer held. The loss in recall was not measured, as the simulator has no such rule. The lab's eight busy calls are still proved.

## Plain hosts

An exemption by unit alone can't act before the program's first call, since its callee sees only a SYN from a host. To hold nothing in doubt there is to hold no young connection from any host once one such rule exists, so that stays an assumption.
A rule with a pattern for its hosts had been treated the same way, for no reason. It now spares them at once.
