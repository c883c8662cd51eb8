# gRPC's pings crashed stalled nodes and broke slow uploads

State: fixed

**Found by** the fault checker, which crashed three times when starved ([the trace](../checking-the-promises.md)), and by independent testers of the clients (models): at 1 Mbit/s
`catalog apply` of 4,000 services failed after 12 to 16 s and yet took effect, and at 200 kbit/s `restore` failed.

**Cause.** Clients pinged each second, to leave a frozen server in 3 s. In gRPC 1.51 a thread that stalls from one ping to the next corrupts a list. And a ping waits behind an upload on its connection,
so any upload of over 3 s looked like a dead server.

**Fix.** No ping is ever due. The keepalive time is 24 days and not off, since gRPC sets `TCP_USER_TIMEOUT` only when it is on, and that notices a dead machine. Servers use TCP's own keepalive.
Most calls have short deadlines. The long ones (commands, a detector's exchange, shards' steps, copies of blobs) go through `WatchedChannel`, which asks for a sign of life over a second connection.
Deadlines of uploads grow with their size.

**Options that lost.** A gRPC interceptor would have covered every call with no change to callers, but it can't know when a stream's context is gone, so cancelling from outside would race.
A first version gave every probe 2 s, and `restore` still failed at 200 kbit/s, where the probe's own handshake is lost in the full queue. So commands don't probe during an upload, or wait 20 s.
Probing on the same connection has the pings' second fault.

**Tests.** `Watched.ACallEndsWhenItsServerIsSilent`, `Watched.ACallGoesOnWhileItsServerLivesThoughItsOwnConnectionIsBlocked`. The crash itself has no test: the code that crashed never runs.

**Cost.** A thread for each long call, and a second connection once a call has lasted a second. The double free that was seen once at exit was not found; the programs still skip their exit handlers.
