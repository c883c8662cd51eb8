# With connections alone, a local service got its client's next call

State: partly fixed

**Found by** an independent tester of edges (a model).

**How it showed.** With softflowd, shop connected to audit on its own host, sent an event, asked db, and only then read audit's receipt. The map said that audit calls db, after about 140 s. audit calls nobody.

**Cause.** With `connections` the held request is the SYN. That stops the client in `connect`, and so its next call too. Holds on audit's answers left the calls in place, since shop didn't wait for them, and that was taken to clear shop.

**Fixed in part.** A held answer was ready, at the latest, one hold before its connection ended. If the call was still open then, the service did not wait for it, and nothing speaks against the client. Such a call now counts as one that moved.
That ends the case that was found, whether the client reads the receipt during its call or after it.

**What is left.** A service that answers only after its client's call has ended still gets that call, as audit did on real processes when it took 5 ms. Its records, with and without either kind of hold, are those of a service that makes the call and then answers. So no analysis of them can tell the two apart.

**Not tried.**
- Proving no call of a local callee is sound, but also drops the true ones, which `Softflowd.ItsRecordsAreEnoughForATrueMap` needs.
- Holding a local connection's first data, and not its SYN, would stop the service alone. It needs a new kind of trial in the kernel programs and the records. The races would also have to allow for a worker that blocks on that data.

**Tests.** `HostRacesTest.ALocalClientsCallIsNotTakenForThatOfAServiceThatHasAnsweredBeforeItEnds`. `KnownIssue.ALocalClientsCallIsNotTakenForThatOfAServiceThatAnswersLater` is expected to fail.

**Cost.** With `connections`, a local callee's call stays unresolved if it usually closes that connection only after its answer. In the softflowd test, 1 of 24 held answers was ready before its call had ended.
