# One table of seen calls

## The problem

The mapper kept nine stores of who had called whom: a host's flows, silent clients, outsiders, three kinds of socket clients, exported datagrams, former sockets and unlisted sources.
Each had been added for a bug, and `unexplained.cc` reconciled them. Three assumptions lay behind those bugs.

| Assumption | What it cost |
| --- | --- |
| A call is to a service, so the port can be forgotten | A split or a rename had to copy clients to heirs, at the change and again for every late report. Each client of a service went to whoever got any one of its ports |
| Each sender of datagrams is a client or a stranger, and some rule can tell | Ports' memories of 8 days, agents' gaps of 12 hours, gateways, and a loop over all hosts for every service, which [stopped the map at 40,000 services](work-at-two-sizes.md) |
| A limit is for a host | One service's 5,000 outside servers pushed its neighbour's partner off the map |

## The design

A row's key is its side, the service of its time, the owner, the server's socket and, for a server's records, the client's address. Its value is its times, its doubt and its rate.
Records change only their own row, with one exception: a server's record of a listed host confirms that host's datagrams, and is kept as a *witness* only while the host's own rows lack the call.
All else is decided when a section is drawn: today's names, whether an edge explains the row, and why a doubt is one.

The choices, none of which was built both ways:

| Choice | Why |
| --- | --- |
| The key keeps the service of the record's time beside the socket | The review proposed addresses alone. But then a service that takes a moved one's address gets its clients, and rows couldn't be sent to a shard by service |
| A service's usual socket loses its address | With a row for each server instance, a client of a service with 100 instances takes 100 rows. Only the port is needed to follow a split |
| Witnesses are not kept while the client's row exists | Keeping all would make the join independent of order, and about double the rows. The one order that matters, for datagrams, is tested both ways |
| Every shard gets the witnesses of datagrams | The sender's shard needs them to accept evidence. It is work that grows with the estate, as it was before. Only the service's shard saves them |
| A sender whom the server's agent never got is always listed, as `UNDELIVERED` | It used to be hidden unless the service had a client that might be a gateway. That question was the loop over the estate |
| `transport` keeps its old strings | A script that takes `udp` for confirmed would otherwise admit strangers. They are now derived from `doubt`, and read only from stored maps |
| An edge whose datagrams no longer arrive is stale, and stays while they are sent | It used to be removed unless the service had outside clients. A doubt deletes nothing |
| One-way datagrams to a server with no agent prove nothing | They were tested before. Such a call now stays seen, in doubt |

## What it deleted

Files: `exported_datagrams`, `former_sockets`, `outsiders`, `socket_clients`, `stored_clients` and `outside_clients`, of which only the merging of ranges is left.
Rules: a port's memory of its last reply, the agent's gap, senders behind gateways, the copying of clients to heirs and its backlog, the listing times for rates, the share of a shared owner's calls that edges explain, and the agent's guess from who breaks the silence.
`Map.replying_ports` is no longer written.

It did not save the 1,400 lines that the review expected. `old_traffic.cc` converts the stored stores, rates have a class of their own, and the detector's `rereader` and `late_reports` stay.
`unlisted_sources` and `former_nodes` stay too: they are facts about addresses, and belong with leases.

## Tests that were replaced

The tests of the deleted stores became `doubts_test.cc` and the `Limits` cases of `inventory_test.cc`, on whole maps.
Three expected failures demanded that an exporter tell a stranger from a client. `ExportedClients.OfAnInstanceThatRepliesToNobodyAreInDoubt` demands a doubt instead.
`testdata/state-format-3.bin` was written by the old mapper with each of its stores of calls in use, but for the one for an agent's gap, and `FormatThreeTraffic` compares the maps.

## Wrong guesses

- A late report was first dated by the last round. Just after a restart there is none, so a record that was read again passed for one from after a clock had been set back, and renewed a stopped call. `StoppedCall` caught it.
- We meant to call a sender `UNDELIVERED` whenever its server had agents. A daily job that ran before the agent was installed would have been cut with only a warning. A host now keeps since when it has been watched.
- Recording a flow of unknown direction both ways broke two testers' scenes on real sockets. A registrar became a suspect in its own proxy's blast radius, and `flows query` showed a server calling its client.
  The doubt had a type, but its readers still took it for a call. Such a flow is now named only among a blast radius's gaps, and has its own kind in `flows query`.
- Making no suspects at all for a named program lost a true caller in a third scene, where the catalog's service never bound its port and so had no known process. A service with no traffic at all stays a suspect.
- With summaries every 45 s, a stopped call's edge went after 24 h 12 min, and the engine's test allows 11. The silence of 24 h 10 min, a summary and a review could always add up to that, and their phases had been lucky. The silence is now 24 h 8 min.

## On real sockets

Testers' scenes were run on the table: all 18 on perimeters, the two on forgotten clients, four on UDP and ports, and eleven older cases, among them the crowding of outside servers. Three failed, as told above, and passed once those were mended. The others were not run again after that.
One more, on rates through an upgrade, can't start, since it needs a `calls` edge from the `connections` sensor. Rates after a change were tested only in unit tests.

## Next steps

The sensors' guesses have since [become doubts](ask-or-doubt.md), and late records are [read at every site](bugs/records-behind-the-cursor.md). Two steps are left.

1. **Name owners when drawing.** A program's rows stay under its own name for a day after it becomes a service. They are in its host's shard, which can't see the service's claims.
2. **Times in the map.** Rows have their first and last times, which `diff` by the hour can use. An entry doesn't show them, since a last time would change every section in every version.
