# A client left the map when its host got an agent

State: fixed

**Found by** an independent tester of flow exports (a model).

**How it showed.** A host with no agent called a port that was no service's. It then got an agent, the call left the map, and the port's first rules cut it off.

**Cause.** The server's record was left out if the client's host had reported at any later time, on the assumption that it would then list the call itself.

**Fix.** It is left out only if the client's host does have a call to that socket. Such calls now go to the shard of the server's host too. Idle connections to a socket that is still unlisted keep the old rule,
because a tunnel has one to every peer.

**Test.** `Clients.OfAnUnlistedSocketStayListedWhenTheirHostGetsAnAgent`.

**Cost.** A call to an unlisted socket is kept in up to one more shard. One whose address is translated on the way is listed from both ends.
