# `cause` looped for ever in a ring of calls, and one scrape filled a controller's memory

State: fixed

**Found by** a tester (a model).

**How it showed.** A proxy reached an application over a Unix socket, and the application called back through the proxy. When it became slow, one scrape of the metrics took a controller from 60 to 1,500 MiB in seconds.

**Cause.** A culprit's affected services are a tree, each with its next step towards the culprit. A rival copies that tree and hangs it below itself. In a ring the rival was already in the tree, so the steps formed a cycle, and the path along them had no end.

**Fix.** The rival leaves the tree before it becomes the root. The walk also stops at the tree's size, so no later mistake of this kind can take memory.

**The same mistake elsewhere.** The other walks along saved steps, in `call_path.cc` and `pair_state.cc`, read a table that gives each service one step, to a service that was reached before it.

**Not done.** A question doesn't notice that its client has left. Debian's cpp-httplib can't tell a handler so.

**Tests.** `CauseTest.ARivalInARingIsNotAmongItsOwnAffected`, and `OnAnyGraphEachPathEndsAtItsCauseAndPassesNoServiceTwice` on 2,000 random graphs.
