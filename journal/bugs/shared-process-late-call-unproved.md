# A shared process's call is not proved if work comes before and after it

State: open

**Found by** an independent tester of the map's claims (a model), on real processes.

**How it showed.** One process has a service port and an admin port, both listed. Each request works for 2 ms, makes its call, works for 2 ms and answers. The call was not proved in 240 s. Before 25680e0, a run of 25 s proved it.
No false claim is made. From reading the code, more time can't help, and an upgraded map drops such an edge as `unconfirmed` after six hours.

**Cause.** It is the price of [the fix for a neighbour in step](neighbour-in-step-behind-a-lock.md). On a host with several services, a race reads only the first millisecond after its input.

**Test,** expected to fail: `KnownIssue.ASharedProcessesCallIsProvedWithWorkBeforeAndAfterIt`.

**Not tried.** Reading every lag again would bring back a false `calls`, which is worse.

**Next idea.** Read every lag for a request that comes while no neighbour has an unanswered one, and none has had one for some seconds. That is known before the coin is flipped, and suits a quiet admin port.
A neighbour's timer needs no request, so this adds an assumption, and it must be run against the lock traps first.
