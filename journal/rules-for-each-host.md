# Rules for each host, a trial in the kernel, and doubts that the operator decides

## The problem

0.3.1 wrote one nftables file for every host. Eight open bugs and three new ones had three causes.

- **The file guessed where it ran and what it forwarded.** It learned its host from a packet, so unlisted addresses were open until then ([B30](bugs/rules-guard-only-listed-addresses.md)). It took everything from a veth for a container (B31).
  It carried verdicts past NAT in the packet's priority and in notes that named a packet by its length and ID, so a refused datagram cut its allowed twin ([B32](bugs/refused-call-cuts-calls-to-its-backend.md)).
- **A model predicted the kernel from records that can't tell.** A container's address and a floating one that has left give the same records, and each choice was wrong for the other ([B29](bugs/dry-run-blocks-calls-to-unlisted-container.md), [B34](bugs/dry-run-misses-floating-address.md)).
- **Each kind of doubt had rules of its own:** one-way senders were admitted except at ports that reply, and unanswered ones at groups only. Policies took a node's unnamed traffic for the node's and for all its pods' (N11, N12).

## What happens to the one-file command

Scripts load what `--format nftables` prints on every host, so it had to keep working. We looked for a way to make it as right as a host's own file.

| option | why not |
| --- | --- |
| Select the host's part when the file is loaded | nft resolves only names of hosts, users and interfaces at that time, and has no condition. Nothing there identifies a host of the catalog |
| The union of all parts, with no selection | It cuts another host's program that has the same port, and limits the egress of hosts that aren't sealed |
| That union, refused where it isn't right | It is right only if all hosts inside have the same ports and the file goes to no other host, which the command can't know. Most perimeters would be refused |
| Apply the union until the host is known | A host outside must then learn that it is outside, so the file must list every host. A machine that the catalog lacks would lose those ports for good. It was [built once and taken out](bugs/rules-guard-only-listed-addresses.md) |
| **Keep the learning, as a thin layer over the same parts** | Chosen at first, and [deleted later](#the-learning-is-gone). `nft_selector` is about 60 lines. The gap before the first packet stays for this file alone, whose first lines say so |

So the interpreter keeps its marks. It needs them anyway, as `--against` must read the rules of 0.3.1 that are in force at an upgrade.

## The learning is gone

A gap that the file admits is still a gap: after each boot or reload, a stranger could get in by IPv6 until the host sent a packet. We looked again for anything that tells nft its host.
`include` works only between statements, so it can't read a value from `/proc`. `fib` follows the packet's own family. `_outbound` resolves only where systemd's name service is set up. So no file can know, and a file that is to be right must not need to.

| option | result |
| --- | --- |
| Delete the one file | Right, but breaks every script, even for one service on one host |
| Guard only listed addresses, and say so | Safe on any host, but an upgrade would open the IPv6 and floating addresses of those who change nothing |
| Keep the learning, and drop what is in doubt until then | A host whose listed address is on a NAT gateway never learns, and loses those calls for good |
| One file only where all hosts' own files are equal | Refuses nearly every perimeter of two services |
| **The union for the hosts inside, refused where the catalog shows a clash** | Chosen |

The first table rejected this because the command can't know where the file goes. That holds, so the file now says that it is for the hosts inside, as 0.3.1's example did. For a script that sends it everywhere, it spares other hosts' listed sockets on its ports, and with `--egress` their listed sources.
The union has one effect that a host's own file lacks: it cuts an uncatalogued program that has another inside host's port, at an unlisted address. The dry run lists such a call as unknown.

Deleted: the set `here`, the chains `learn_N`, the maps `hosts_ip` and `hosts_ip6`, and the chain that saw every packet that a host sent. The verdicts come from a model that no kernel loads, whose marks are given and not learned.
The reader still follows learning, since `--against` must read 0.3.1's rules. `test_an_unlisted_address_is_guarded_before_its_host_has_sent_anything` now tries both forms, and no test sends a packet first.

## Translated shared addresses

The tracker's original destination replaces the tags: two chains look it up after NAT, one for calls that were led to the host and one for those that go on. No packet is changed, and nothing is noted.
0.3.1 had rejected this because it turns connection tracking on. We accept that, but only where the catalog lists a shared unicast address. A floating address that an agent found is local, and needs none.
We found no expression that reads the tracker's entry without turning it on.

- **Wrong guess.** We first took `ct status snat` for "masqueraded". A stranger then got in: it called an unguarded address that leads to the same backend, and then the guarded one from the same port. NAT had to change that port, which sets the flag.
  The old test `test_a_refused_call_spoils_none_that_is_led_to_the_same_backend` caught it. The rule now asks only whether the source is local.
- nft 1.0.6 lists an anonymous map on `ct original ip daddr . ct original proto-dst` without its ports, and the listing can't be loaded again. That would spoil any saved ruleset on the host. Named maps list well, and the tests load each listing again.

## Egress and what a host forwards

| option | result |
| --- | --- |
| Everything from a veth or a bridge, less what a second table tags (0.3.1) | Cuts routed machines behind a veth or a tap |
| Only named interfaces | Never cuts wrongly, but by default leaves every container free |
| A default list of names, such as `docker0` and `br-*` | Another guess: routers have a `br-lan` |
| **What the callee takes for the host's** | Chosen as the default: known container addresses, and what the host masquerades from a bridge or a veth. `--container-link` is the exact form |

The price is that a routed container that is unlisted, and has called nobody for a day, is not limited unless its link is named. `--against` shows that once, at the upgrade, and the answer warns wherever a sealed host has container addresses.
A LAN that a sealed router masquerades from a bridge is limited as the router is. Its recorded calls are the router's, so they are allowed.

## Doubts

The first design had a list of the cases in which a doubt needs no decision: its sender is proved, or is inside, or its port has no protocol, or it goes outward by UDP. That was the old mistake again.
Now an undecided doubt is left out of the rules, and the interpreter says whether they let all of it through anyway. Only if they don't is the operator asked.

`--strict` counts as a decision to deny, since that is what it has always meant. Datagrams that the server's agent never got need none: the kernel has answered, and to ask would let any stranger stop the writing of rules by sending one datagram.
With exporters alone a stranger can do that, and `--deny-doubts unanswered` is the cure.

For policies, a node's unnamed traffic is one more doubt, unless every pod that may have made it is admitted already. Probes would have made every cluster's first command fail, so what has no owner and comes from the server's own node is not asked about. It has its own verdict.

## The trial

Trial rules are the same text with another last chain, which adds client, server, protocol and port to a set with counters. We rejected the kernel's log, which is limited in rate, needs a reader, and is off in network namespaces.
A trial under the real table's name would have lifted the rules in force, so it has its own, one priority earlier.
On 24 seeded perimeters, in both forms of file, the trial noted exactly the calls that the real rules refused (`test_what_gets_through_is_what_was_said`).

## Subscriptions

[The bug](bugs/rules-cut-udp-subscription.md) seemed to need the port from which a service calls. It doesn't, if the hole is small enough: the set of asked flows starts with each known server's own socket, and those entries expire as any other does.
A server that never was a feed can send from its listening port for the first 2 minutes, and for as long as it then doesn't pause. A lasting rule for the same sockets would also cover slow feeds, but would never close.

## Policies on a real API server

On Kubernetes 1.34.3, 0.3.1's policy for a service with 12,000 outside clients was refused as too long. Split in three it was applied, and `--against` found no change in what `kubectl get` gave back.
`--prune -l` alone deleted nothing. With `--prune-allowlist` it deleted three of four stale policies: the fourth was in a namespace that the file no longer named.

## Costs

One run each, on three busy cores, for a made-up map of 4,000 services with 1,000 inside, on 1,206 hosts, with `--strict`. CPU time:

| | 0.3.1 | now |
| --- | --- | --- |
| The file for all hosts (2.1 MB) | 0.95 s | 0.69 s |
| A file for each host (32 KB on average) | | 2.2 s for all |
| `--against` all those files | | 9.4 s |

Each host's file has the addresses of all hosts inside, and with `--egress` every forbidden socket, so those parts still grow with the estate.
A host's own file has no chain on the packets that it sends, unless it guards UDP, limits egress or translates. We didn't measure the time for each packet.

0.3.1's own 39 tests on real nftables, run against the new program, show what changed for scripts. Three expected failures now pass. Eleven tests fail: six expect a doubt to be settled for them, and five expect an unknown routed container to be limited.

## What was deleted

`nft_shared`, with its tags and five kinds of note. The bridge table, its tag and the `wired` notes. The sets `listed` and `machines`, `other_machines`, `MAY BE CUT` and `blocked_if_forwarded`.
The lists `one_way` and `to_groups`, `GroupsOf`, `GROUPS ONLY`, the use of `replying_ports`, and the rules of `nft_guards` that depended on them. `HasContainerAt` and `HasServed`.
The reader keeps about ten lines that pass over 0.3.1's notes.

We had expected to save 600 lines. Without tests, the folder grew by about 1,100: the trial, the decisions, the files for each host and their comparison are new, and the learning stayed.

## What stays open

- A container's own address that the catalog lacks (B28). Two hosts that differ only in their NAT rules need opposite verdicts on one packet, and no rule can read another. To refuse such services would stop the rules of most Docker hosts, whose containers no other machine can route to.
  The answer says `NOT GUARDED` where the catalog names a container, and the dry run does where the records show one.
- Clients at an address that only a router's exporter could have seen (B35). The map has no record of them. The file's first lines say so, and a trial lists them.
- Policies have no dry run, and no plugin has enforced them.
