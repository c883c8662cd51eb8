# A standby instance passed for a consumer

State: fixed

**Found by** a tester (a model).

**How it showed.** Each instance of a shop had a background thread that took jobs from a queue and called a mailer. One instance got no requests, and the map said that the shop depends on the mailer.

**Cause.** Each host's analyzer decided alone that a process with no requests is a consumer. It also forgot the requests when its detector restarted, and overlooked those over Unix sockets that made no call.

**Fix.** Such evidence is now labelled, and the mapper counts it only if agents watch all of the service's instances and its stored rows have no request in the last day. If a request comes later, the service's waits go stale and are tested again.

**Cost.** A consumer proves nothing while one of its instances is unwatched.

**Tests.** `Consumers.*`.
