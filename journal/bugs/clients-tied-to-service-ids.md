# A change of the catalog dropped known clients

State: fixed

**Found** by an independent tester of perimeters (a model). `port-9000` was renamed `minio`, and its default rules cut off both jobs that had called minutes before. A job with no agent called a port before its service was listed; `coverage` never showed it, and the first rules cut it off.

**Cause.** Traffic was kept by service ID alone. A new name is a new ID, and inbound traffic with no ID was discarded.

**Fix.** Names are given when the map is drawn. A retired entry keeps its hosts, ports and addresses, so what was seen of it is listed for whoever has those today (engine/mapper/heirs.h). That needs no stored state and no move between shards. Clients of sockets that are no service's are kept by address and socket (socket_clients.h). Looking for the same mistake found two more, mended likewise: a renamed host lost its calls, and an outside client kept its bare address after it joined the catalog.

**Tests.** `Clients.FollowARenamedServiceForADay`, `FollowARenamedHost`, `GetTheirHostsNameOnceTheCatalogHasIt` and `OfAnUnlistedSocketGoToTheServiceThatIsListedLater`.

**Cost.** An unrelated service on a retired one's host and port can't be told from a rename, and admits its clients for a day. `coverage` lists more, such as who uses SSH.

The first version also listed every scrape of an agent's metrics, and the test of the real shop caught that. Scrapes of the default port count as Ripplemap's own traffic.

**A port that was split off a listed service** left its clients behind, since they are not kept by port. When a service loses a socket on a host where it stays, its clients of that moment are now kept with the socket (former_sockets.h),
and listed for whoever has it, until their day is over. So the new service admits the clients of the old one's other ports too, as the old rules did. Test: `Clients.FollowAPortThatIsSplitOffAListedServiceForADay`.

**A regression**, found by an independent tester of the UDP fixes (a model). Those clients vanished, and were cut off, if the old service was then retired. A change for UDP senders had made the listing return early for a retired
service, ahead of its former clients. Test: `Clients.StayWithAPortThatIsSplitOffThoughItsServiceThenRetires`.

**Calls that were read after the split,** found by an independent tester of the history (a model). An agent was cut off for 30 s, in which a client called a port that the catalog then gave away. Its backlog rightly credited the old service,
but the clients had been copied only once, so the new service's rules cut it off. The time of the loss is now kept with the socket, and the clients in any report of an earlier span join those that were copied. Test: `Clients.FollowAPortThatWasSplitOffBeforeTheirCallsWereRead`.
