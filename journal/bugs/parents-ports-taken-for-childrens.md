# A parent's ports were taken for its children's
State: fixed

**Found by** an independent tester of edges (a model). The last three cases came from reading.

**How it showed.** supervisord opened a FastCGI service's listener, and also ran a short job. The job's calls were proved as the service's in 22 s. After a reload of nginx dropped one of two ports, the old worker's calls for
that port were listed under the other service.

**Cause.** A process lost a listener only if another *executable* answered on it, and both were python3. A worker had its master's ports and nothing else, and a closed listener was forgotten after 15 s.

**Fix.** An answer is credited to each ancestor that holds the listener: as its own if only forks lie between them, and otherwise as another server's, which also makes it a supervisor. Until the first request the real server
has sent nothing, and isn't known. So the agent looks at the children of a process that has never answered on its listener. If one that runs another program holds it too, helpers are unknown, and after 10 s so is the process.
A listener lasts while its connections do, and a worker has those ports besides its master's.

Dropping the comparison of executables altogether would have been simpler. But then a restarted server, or one of several that share a port, would lose it until its own first answer.

Three more cases had the same root. A forked worker that names itself keeps that name, so the catalog's `command` finds it. A worker that listens only on a Unix socket, as in a second php-fpm pool, is its own owner. And a resolver's
random UDP port no longer makes it the idle service that has that number.

**Tests.** `ProcessTreeTest.*`, `OwnersTest.AJobIsNotTheServerForWhichItsParentOpenedAListener`, `AResolversCallingPortIsNotThatOfAnIdleService`.

**Cost.** The primary of a Node.js cluster, which holds the port and never answers, is no longer the service. Only the first 64 children of a process's main thread are looked at.
