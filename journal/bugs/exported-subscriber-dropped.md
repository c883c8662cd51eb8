# An exported connection on which only the server sent was not stored

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A subscriber's connection was older than softflowd, and it only acknowledged the server's events. Its spans were complete without it, and the default rules refused it when it reconnected.

**Cause.** A later part of a connection counted only if the client had pushed data, to leave out the last packets of short connections.

**Fix.** Data from either end counts.

**Test.** `Assembly.AnOldConnectionOnWhichOnlyTheServerSendsIsStored`.

**Cost.** A reply that an exporter cuts off into a part of its own counts as an open connection, which can delay a proof. Bare acknowledgements still count for nothing, since a scanner or a closed connection sends them too.
