# Naming things from the records

## Which end is the server

A file of exported flows has both directions and no roles. 0.2.0 took the end with more peers, or else the lower port, which reverses a lone connection
from port 900 to port 50051. The order is now: the end that the catalog lists; the end whose SYN came second; the only end with several peers. Otherwise the
connection is left out, and the answer counts it. Flags alone can't do it, since an export ORs them and both directions then have SYN and ACK.

An address after NAT is used only if the catalog knows it. Using it always would be wrong for a container's published port, where the rules and the catalog
see the address before NAT.

## The names of a flow's own time

`flows query --names` used the newest catalog, so when an address passed to a new host, old flows took the new name.

| option | cost |
| --- | --- |
| Names in the records | Agents would need the catalog, and exporters can't. |
| Former addresses in each host's entry | The catalog grows for ever, and a port that changes service is still wrong. |
| A stored list of catalogs | A new kind of data to replicate, back up and restore. |
| **The catalogs in published maps, and a time on each catalog** | Chosen. One field, and one map to fetch for each change in the period. |

A map's own time isn't enough, since flows between a change and the next version would get the old names. A catalog that was replaced before any map had it
leaves a gap, and flows in it get no names.

## Drafting a catalog

A draft is named by container, then unit, then command. Each has a case where it says nothing: a container that has only an ID, a unit that runs different
programs as cron's does, and a command that is an interpreter. The first two fall to the command. A bare `python3` or `node` falls back to `port-N`, with the
command as a label, since three services called `node-3000`, `node-3001` and `node-3002` are named by their ports anyway.

Only listeners that took a call are drafted, and those of programs that make calls. Otherwise every host would bring its idle daemons. An address that several
hosts report as their own is a container's or a floating one, and is given to no host.
