# Commands trust a revoked server, and open connections to one last

State: fixed

**Found by** a review of the documented limits (a model).

**How it shows.** A node went on sending to a revoked server to which it was connected.

**Cause.** A server was checked only in the handshake, and commands knew no revocations.

**Fix.** Each channel checks its server at each message. A command first swaps the list with most controllers, and keeps it in the user's state folder.

**What failed.** gRPC offers no public way to close one channel's socket, so the calls end and the idle connection stays.

**Cost.** A lookup for each message, and a handshake with each controller for each command.

**Test.** `Rpc.ARevokedServerCannotAnswer`.
