# Dead export sessions pushed out live ones
State: fixed

**Found by** independent testers of the exports and of the reports (models).

**How it showed.** After a restart, 55 of 2,000 records from an exporter with 200 domains were stored. And a 17th TCP connection closed the one that was busy, which lost up to 400 records uncounted.

**Cause.** Both limits evicted by something other than signs of life. Saved domains counted as just heard, so the lowest port lost. Connections went in the order of their opening.

**Fix.** A TCP connection's templates end with it, and are not restored. There is room for 1,024 domains, and those of live connections go last. The idlest connection gives way, after its last bytes are read, and that is counted. Keepalives find dead connections before then.

**Cost.** The count `connection closed` may stand for no loss, since nothing tells whether an idle exporter is alive.

**Tests.** `Decoding.DeadSessionsPushOutNoTemplateOfALiveConnection`, `Receiving.AnIdleConnectionGivesWayAndIsCounted`.
