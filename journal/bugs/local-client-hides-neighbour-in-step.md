# A client on the same host switched off the check for a neighbour in step

State: fixed

**Found by** an independent tester of edges (a model).

**How it showed.** With the default sensor, one polling loop served orders, which leaves a job that calls db, and status, which calls nobody. A client in another process of the same host asked orders and then status.
The map said that status calls db, after about 40 s. With the client on another host the pair stayed unresolved.

**Cause.** `Company` took one input off its count for every local request, for the client's own. But it counts only the inputs of the service's owner. A client with another owner has none among them, so the neighbour's request was taken off instead.

**Fix.** The input is taken off only if the request's connection is one of the owner's own calls, or the owner is unknown, in which case the whole host's inputs are counted.

**Tests.** `HostRacesTest.ALocalClientOfAnotherOwnerHidesNoNeighbourInStep`. `TheRequestOfANeighbourThatIsTheClientIsNoWorkInStep` shows that a client within the process still hides no call.

**Cost.** A service that shares a process, and whose local client asks a neighbour in step, has its calls left unresolved, as with a remote client. One more set of connections is kept for an owner that calls itself.
