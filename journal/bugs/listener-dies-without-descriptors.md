# A node that once ran out of descriptors never accepted again

State: fixed

**Found by** an independent tester of the core (a model). 1,200 idle connections for 3 s, against a limit of 1,024 files, left a collector and a controller deaf for good, with `/healthz` saying ok.

**Cause.** gRPC 1.51's accept loop returns on `EMFILE` without asking to be woken again.

**Fix.** One `Acceptor` of ours listens for gRPC and for HTTP, and hands the sockets over. It tries again after any failure. It also closes a connection whose descriptor is in the top quarter of the limit,
so a crowd of strangers can't make a collector fail to open its files. A watchdog that dials the node's own port was the other option; it could only have ended the process.

**Test.** `Rpc.TakesConnectionsAgainAfterRunningOutOfDescriptors`.

**Cost.** A thread for each listener, and a quarter of the descriptors are not for incoming connections.
