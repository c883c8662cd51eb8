# A restart just after a change of the catalog lost the clients of a moved port

State: fixed

**Found by** an independent tester of the core (a model), on real processes. It came with [the clients that follow a port](clients-tied-to-service-ids.md), and was never released.

**How it showed.** `catalog apply` gave a port to another service, and a version listed the port's clients for it. A controller was restarted within 30 s. A later version dropped those clients, so the default rules cut them off.

**Cause.** A shard's saved state names the catalog that it was saved under, so that the next shard can see what has changed since. The name was replaced as soon as a catalog was adopted, but the whole state only at the next checkpoint.
The next shard then loaded the old state under the new catalog, and saw no change.

**Fix.** The first save under a new catalog is a whole one, as it already was under a new false rate.

**Test.** `Sharding.AStateIsNeverNamedWithACatalogThatItWasNotSavedUnder`.

**Cost.** One more checkpoint for each change of the catalog.
