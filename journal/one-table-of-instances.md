# One table of instances

## The problem

Ten silent minutes ended an adopted instance. That is false, since a dead agent stops no database, and three patches undid it for three readers:

| patch | for | what it still got wrong |
| --- | --- | --- |
| `unheard_workloads` on the host's lease | `health`, `check`, a perimeter's callers | It had names and no sockets. The rules did not admit such a caller, and only warned. No command ended it |
| `absent_members` | a perimeter's members | It had bare port numbers, so UDP was lost, and a neighbour at another address passed for a successor |
| footprints | limits | Nothing bounded them |

`perimeter_warnings.cc` asked the first at one line and the second at another.

## The decision

An unheard instance simply keeps its open lease. Every reader already handles a listed service on a silent host, so `health`, `check` and the perimeter need no code for it, and theirs is deleted.
Footprints became the table's rows, with sockets. The state is not stored in a row. It follows from the lease and its host's doubt. The invariants are at the head of `engine/catalog/instances.h`.

## Options

None but the chosen one was built. These are the reasons, from reading the code.

- **The table in the leases.** It would make no versions of the catalog. But leases are saved only with the next map, and `catalog apply` and a restore see the catalog alone. Both must know the limits, so that they can ask for heirs and join two histories.
- **The state in the row.** Every stop and start would be a version of the catalog, which every controller and detector indexes anew.
- **A row for every listed instance.** The first survey of a large estate would make a version a second, for facts that only three cases need. So a listed instance has a row only for a limit, a container's addresses, or a name from before it was listed.
- **An adopted container's address in its row.** Docker gives a new one at most restarts. The lease has it already, so the row keeps only the ports. A listed container has no lease, and pays a version for each new address.
- **Forgetting a stopped row after some days.** A cold standby would lose its rules for being cold. The bound is by count: 8 workloads for a service on a host, and none for a retired host or service. Pods have no rows.
- **Retiring by `revoke`.** A stolen key is revoked while its host runs on, and retiring lifts that host's rules. So `retire` is a command of its own. It revokes nothing, so a slip heals at the agent's next check-in.
- **Renaming a cluster's entries in place,** so that its IDs stay. Stored tests name their services, and an edge would no longer match its evidence. Only seen calls follow, when a map is drawn.

## What the table did not replace

The review expected `leader/namesakes` and `limits/tracing` to go. The first answers the agent's check of listed services by their command lines, which the table doesn't touch.
The second guesses which new workload replaces one under a limit. A lasting ID can't answer that, because the new workload has another ID. Only its naming moved out, to `members/names`.

## A wrong step

The time of a late listing was first kept in the adopter's entry for the host. That made an entry for each listed host with no agent, which then counted as silent. An exemption with no `host` spares such a host, so its requests were never held, and a case on real processes ran no experiment (`AnExemptionWithNoHostSparesNoListedHostThatHasNoAgent`).

## Costs

- A host that vanishes with no command keeps its services' rates unknown for 8 days. `health` and `check` already did that, and the map's rates used to come back after ten minutes, too low if the host still ran.
- Agents on hosts with listed services now survey their programs too.
- Hosts whose containers have different addresses can't share one file of rules.

## Upgrading

The rows keep the footprints' field number, and their old name in JSON. A row with no sockets stands for its traces' ports, as TCP. `LeaseBook::ReopenUnheard` gives each of 0.5.0's unheard workloads an open lease when stored leases are read.
