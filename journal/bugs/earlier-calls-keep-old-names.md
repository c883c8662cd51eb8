# Calls from before an instance had its name kept the old one

State: fixed

**Found by** an independent tester of the questions (a model), and by the outside check.

**How it showed.** A service that was listed after its first calls broke `{calls: store, except: [orders]}`, under its process's name. And one call was listed twice: under its callee's name, and under the callee's address with a count of 0.

**Causes.** A row of seen calls has the names of its own time, and today's are found when a map is drawn. That went wrong in five ways.

- Only a lease said what a program had been called, and a listed service has none.
- Nothing led from an adopted service's old name to the one that a rule or the file gave it.
- A new lease had its own service and host drawn again, and not the callers that had listed it by address.
- When the lease ended, such a row went back to the address, beside the named one.
- A server kept a client that had no agent both at its unnamed socket and under its new service. An upgrade on real processes showed this.

**Fix.** A service that is listed late gets a row in [the table of instances](../one-table-of-instances.md), with its program's name and the time. Two rows of one workload on one host tell a renaming. A change of leases has the callers of those addresses drawn again. An old row goes once the same call is seen under the new names.

**Across shards.** If a renamed service's two names belong to different shards, the old one's never sees the new calls, so a call was listed twice for a day. So was a client with no agent, and any call of a renamed cluster. Sending sightings to every shard was built and failed: a service's first call goes out in a summary, and not as a sighting.
The wrong assumption was that a section lists only its own service's calls. An entry under another name is now a *stray*, and goes when the map is put together if an edge or another entry has its call (`Strays.*`). A call that isn't repeated stays listed.

**Edges** kept the name under which they were proved until that service was retired, which takes 8 days. They can't be renamed, since their evidence names the old service. So the next review removes them, with the grounds `retired`, and their calls are listed and proved under the new name.

**What is left.** The time of a listing is known only to the leader that sees it, so one that is applied with no leader renames nothing.

**Tests.** `Adopted.*`, `Clients.OfAServiceThatIsListedLateAreListedOnce`, `Moving.ACallIsListedOnceThoughItsServerGotItsLeaseLater` and `Adopting.AServiceThatIsListedLateHasItsEarlierNames`.
