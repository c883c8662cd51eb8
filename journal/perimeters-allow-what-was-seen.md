# A perimeter allows what was seen, not only what was proved

## The problem

The obvious allow-list is the map's `calls` edges. But the map is built to claim little: it leaves out quiet callers, pooled connections,
cron jobs and users. An edge that is missing from a picture costs nothing. One that is missing from a firewall is an outage.

## What was measured

One simulated mesh (`generate --services 200 --hosts 75 --rate 10000 --seed 5`, with the engine of that day). From the mesh file we computed
the long-run rate of each of its 1,783 channels from a host to a service, and asked which of them rules around every service would cut.

| map after | proved edges only: channels cut, share of requests | plus unresolved and unexplained traffic |
| --- | --- | --- |
| 1 minute | 1,613, 41.7% | 153, 0.016% |
| 5 minutes | 1,355, 23.1% | 43, 0.0008% |
| 15 minutes | 1,188, 19.1% | 18, 0.0001% |

Every channel that the second list cut was expected to have made at most 4 connections by then, so probably had made none. The price is
small: after 15 minutes it allowed 1,899 of the 15,000 possible channels, of which 134 carry no lasting call.

## The decision

The default allows all three lists, and names each unproven entry in the answer and at the head of the rule file. `--strict` cuts them,
and names them again. This puts a duty on the mapper: `unexplained` must hold every channel that no edge covers, however rare.
The remainder in the table is why the dry run exists, and why every answer warns about rare clients.

- Rules match SYNs, not connection-tracking state. Loading them can't cut an open pool, and they don't turn tracking on for a host that
  takes 40,000 connections a second.
- Each service has a chain behind one verdict map. A set of (client, server, port) would grow with the product of both sides' instances.
  The file for 199 services of a 4,000-service map, with egress, was 23,600 lines and loaded in 0.16 s.
- The rule file and the dry run are two views of one `Firewall` object, so that they can't drift apart.
- Egress is opt-in. Addresses can't tell a service from its neighbour, so on a shared host it would cut the neighbour's calls.
- A NetworkPolicy closes all of a pod's ports, though the map speaks for one. Each policy opens the rest again.

## A wrong first ranking

Suggestions were first ranked by calls across over calls inside. On a young 4,000-service map the top four were islands of two or three
services with no crossing edge. They only looked closed: one that is still listed has 3 calls inside and 15 unexplained channels coming in.
Unexplained channels now count as crossings.

## A host that never reported

Only a client's host reports who calls whom. So a host of the catalog with no records had no unexplained traffic, and the rules blocked it without a word.
It showed on a map of the real stack that was ten seconds old.

- Listing its calls from the servers' side would be exact, but needs a count for each service and client host in every summary.
- Refusing to draw rules while a host is unheard would always refuse: among 1,500 hosts, one is always away.
- **Chosen:** the map names such hosts, and a perimeter treats each as unproven traffic to every service inside. That errs towards open, and says so.

Egress rules are one set for all hosts, so an unheard host's own calls are listed as blocked, not allowed.

A check with real rules, and a machine with no agent added to a running cluster's catalog, passed. Reading found two more silent cases. Clients from outside the
catalog are known only from the server's records, so an unheard server lost them all. Opening its port to everyone would be no perimeter, so they are listed as blocked.
And a newer catalog given with a saved map brought hosts that the map could not have named.

The dry run shared the blind spot from the other side. To count each connection once it read only servers' records, so it passed rules that would cut calls to an
unheard host or a container. It now takes the client's count of a channel that the server lacks.

## Never allow what was denied

Three of the decisions above were reversed, after tests in which a perimeter was written a second time or beside other rules.

**Unheard hosts are no longer admitted.** Erring towards open meant that a host which the rules kept out got in by stopping its agent. Servers now list
the clients that only they recorded, which was the option put aside above. What is left is the case where neither end sends records. A real client can't
be told from a stranger there, so it is blocked with a warning, and a reviewed line admits it.

**A NetworkPolicy no longer opens the other ports again.** Policies add up, so a rule with no peer opened its ports to everyone, even under a default deny.
With two services in one pod, each one's policy opened the other's port. Now nothing is opened without a peer and a port. An empty list of peers also means
everyone, so a service with no known client gets no rule at all. The price is that a metrics port needs a policy of its own, and the file says so.
Services inside a perimeter no longer admit each other unless they call, and a seen caller is admitted as a pod, not with its host and its neighbours:
on the real stack the database's policy had admitted 18 of 20 services.

**Only completed handshakes count.** One refused attempt was unexplained traffic, and so on the next allow list.

## Too many outside clients

Beyond about 3,500, outside clients were merged into `::`, which no rule matched, so they were cut without a word. The map must stay bounded, so it now gives
covering prefixes. These break one rule to keep the other: they cut nobody, but admit addresses that never called. We admit them, less the catalog's own
hosts, and warn. `--strict` admits a prefix only if it was reviewed, and `--against` shows it as added.

## A floating address

One rule file serves every host, and nftables can't ask which host it is on. So it can't guard "port 5432 on any address of the database's hosts".

- Guarding that port on every unlisted local address would cut another service that has the port on another host.
- Guessing that an unlisted address is the service's, and admitting its callers, would let in whoever calls any server on that port.
- The first answer was to name the address as `NOT GUARDED`, until the catalog had it. A stranger still got in there.
- Joining the client's "called 10.9.0.100" to the server's "this client called me" needs no new data. It fails for a client that also uses a fixed address, or calls two such servers.
- **Chosen:** no guess is needed, because the server's agent sees which program's socket answered at that address. The map lists it in `unlisted_listeners`, and questions
  treat it as a shared listener. The rule applies only where the address is local, so it follows a failover. In `shared/cases/floating-address` the stranger is now refused on both addresses.

Three kinds of address are left out, since they mean different things on different hosts: a container's own, one that only the host's own programs call (such as a bridge's),
and one at which two services have answered. The warning remains for those, and for servers without an agent.

## Reviewed lists, and the rules in force

`--strict` admitted only proved callers, so on the real stack it blocked everything, and it would always block users and cron jobs. A reviewed list is
one line for each client, drafted by the command. Lines say `service`, `host` or `address`, because a host and a service often share a name.

The comparison could have read that list back from comments in the rule file. But `nft list` and `kubectl get` drop comments, and a client added by hand
would go unseen. So both the old and the new rules go through one reader. `nft` joins neighbouring addresses into ranges when it lists them, so addresses are
compared as sets: compared as text, unchanged rules would differ.

UDP is guarded only for listeners that the catalog says are UDP, since that rule needs connection tracking. Without it, replies to what a service sends
from its listening port would be cut.
