# A port's other name passed to whoever had the socket next
State: fixed

**Found by** an independent tester of edges (a model).

**How it showed.** Port 80 was redirected to 8080, and then to a new release on 8081. A build server that later listened on 8080 had its calls proved as the site's. And when two containers restarted and got each
other's addresses, each service was listed as calling the other's database.

**Cause.** Both kinds of alias were facts about a socket, and were applied at the seal to every owner with that socket, living or dead.

**Fix.** A redirected port belongs to the listener of the process that answered under it, and to the server that forked that process. A published port belongs to the container's veth, which each sender now names.
An ended container keeps its ports for 30 s, for its last records only. An alias also ends when its name leads elsewhere and its holder hasn't answered for 15 s. The kernel reported each sender only once, which
can't show that one has stopped, so servers are reported again every 5 s.

**Tests.** `ProcessTreeTest.ARedirectedPortStaysWithTheProcessThatAnsweredUnderIt`, `AndIsLostWhenItLeadsElsewhere`, `ContainerTest.AnEndedContainerDoesNotGetThePortOfTheNextAtItsAddress`.

**Cost.** One report of about 1 KB from each busy server process every 5 s.
