# One join token added any number of hosts

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A token that names no hosts admitted 301, and each could then report what it liked.

**Cause.** Controllers store nothing about a token, so they can't count its uses.

**Fix.** They still don't. The token carries the number of joined hosts that its site may reach: those that it had, and 100 more unless `--limit` says otherwise. The catalog has the count, so it is checked in the same step that adds the host.

**Cost.** Tokens for one site use up each other's room.

**Test.** `Door.ATokenAddsOnlySoManyHosts`, which replaces an expected failure.
