# Which clients may be held

## The problem

An exempt service's calls must not be held, and a server sees only a client's address. Plans listed the exempt addresses, and every other client was held. Five fixes had each added to that list.
Three cases were left: an exempt host's new address for its first seconds, any unlisted address of an exempt host with no agent or a dead one, and an exempt pod's new address while its node is cut from the API server.

The wrong assumption was that a list of exempt addresses is complete. It is complete only up to the time at which each exempt workload last told its addresses.

## Options

These were weighed by argument, and only the last was built.

| Option | Verdict |
| --- | --- |
| Hold only the clients that a plan lists | Sound, and deletes the most. But a service at the edge has only unlisted clients, so its calls would need a listed range, and that is no default |
| Agents report their new clients, and the leader clears each | No clocks are compared. But an office of 40,000 addresses would be in health reports and plans, and pods still need the rules on silence |
| Every unlisted client waits | A visitor who stays under 20 s is never held, and one exempt appliance with no agent ends all holds on outside users |
| Take all private addresses for an unheard host's | One such appliance ends the holds on users in an office network |
| For pods: the node's agent reports callers that have no lease | No longer wait. But an ended pod's address has no lease either, so each rollout would change every plan unless the kernel timed each address |
| **Hold a client that could be exempt only if it is older than the last complete list** | Chosen. Pods already had half of it |

## The argument

Say that a server first sees an address at time s, and holds it at s + 20 s or later. If the address is an exempt host's, that host had it at s. Either its agent told its addresses after s, and then the plan lists it,
or it has been silent for 15 s, and then the plan says that it is unheard since before s. Plans are at most 2 s old. In both cases the client is not held.
A new leader, or a new exemption, starts with every exempt host unheard since ever. An address that has been spared begins its wait again when that ends, as after its agent restarts.

The listed addresses of other hosts need no wait, so the plan carries them, at about two bytes each and up to 16,000. It does so only while some host is exempt.

For a pod, the source's doubt takes the place of the agent's silence, and it comes up to 55 s later. So the wait is 75 s, or 20 s for an address that the plan names as another pod's.

## A list that was not complete

The argument needs an agent to tell all of its host's addresses. It told those of its interfaces and of its bridged containers. An independent tester (a model) showed two more, each with 15 holds in a minute: a container's address on macvlan,
and an address that the host's firewall put on its calls. So an exempt host now also notes the source of each packet that leaves it. It leaves out what it only forwards, or it would spare all of its containers' clients everywhere.
With 256 such sources, as behind a transparent proxy, it tells nothing and counts as unheard. Test: `AgentProcessTest.AnExemptHostReportsTheSourcesThatLeaveItThoughNoInterfaceHasThem`.

## On real processes

An exempt host made about 4,000 calls from an unlisted address, after an outside user had been held. Each cell is one run.

| The exempt host's agent | Holds with 0.5.0 | Now | The outside user's first holds |
| --- | --- | --- | --- |
| None; the user has a public address | 42 | 0 | After 12 s, and now 16 s |
| Killed before the address is added; the user is an unlisted neighbour | 34 | 0 | After 12 s, and now 28 s |
| Running; the same user | 0 | 0 | After 14 s, and now 28 s |

## What is assumed

- An address does not pass from a client that may be held to an exempt host at once. A floating address that does is held for the second or two until it is told.
- A new address is private, or in the /16 or /48 of some host, of a told address or of the server. If its host is unheard, it must be in one of those networks.
- An exempt host's agent sees its calls leave, which it does not for a guest that has a network card of its own.
- A host that is not exempt does not put its own address on an exempt host's calls, as a NAT gateway or a proxy would.

[A program that nobody has seen yet](bugs/unseen-exempt-program-is-held.md) is not covered, since it calls from a listed address of a host that is not yet exempt.

## The cost

While an exempt host is unheard, unlisted clients in the hosts' networks are not held. A pod whose replies no test wants waits 55 s longer for its first hold. The simulator has neither rule, so the loss in recall was not measured.

We expected to delete the found addresses and their cap. They stay, because they are what lets an unlisted neighbour be held once the exempt hosts have been heard. So this change added code.
