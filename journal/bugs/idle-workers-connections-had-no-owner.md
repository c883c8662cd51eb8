# A young map had suspects that no real path explained

State: fixed

**How it showed.** One minute into a run, the shop's blast radii named 79 suspects, and none a minute later. The map had 12 entries with no owner, each of which stood for every service of its host.

**How it was traced.** We listed every ownerless record of the run, with those of incomplete spans, which `ripplemesh replay` leaves out. None was a message. All were open connections in the census, and they came in whole sets: the four pools of one gunicorn worker, for up to seven spans.

**Cause.** A connection that is older than the agent gets its owner from the files of the processes that the agent knows. It knew a process once that had sent a packet, or if it was a server. The sweep leaves out a server's workers, so an idle worker's pools had no owner until it got a request.
The census also lists half-closed connections, and the look at a process's files left those out.

**Wrong guess.** [An earlier entry](../connections-that-lead-back.md) blamed only connections that their servers had closed, and made the entries lapse sooner. That hid the suspects after two minutes, and left the entries for a day.

**Fix.** The census hands the sweep the sockets that it can't name, and the sweep reports their holders. The first census makes a sweep due at once, and only the second is counted. We did not have the sweep report every process with a connection, since the kernel's list has Unix sockets too, and nearly every process has one.

**Left.** A client with no listener whose name fills the kernel's 15 bytes stays unknown until it sends something, since a sweep can't read the rest.

**Test.** `OwnersTest.KnowsByTheSecondCensusTheConnectionsOfAWorkerThatHasSentNothing`.
