# Rules on addresses can't tell some callers apart

State: closed: no rule on addresses can do better

**Found by** a review of the documented limits (a model). The pairs of scenes below were argued, and not run. In each, the guarded host gets the same packets, and the right verdicts differ.

| limit | one scene | the other | what the command does |
| --- | --- | --- | --- |
| All that shares a client's host is admitted | The client calls from its host | Its neighbour does | A recorded call that should be cut is the risk `leaks` |
| Every node is admitted for a NodePort's caller, and all of another cluster for one of its pods | A node masquerades the true caller | It masquerades a stranger | The risk `cluster` |
| `--egress` misses a routed container that is new | The host forwards for its container | It forwards for another machine | The risk `containers`, which `--container-link` removes |
| A client that calls less than daily is cut | A weekly job calls | A stranger calls for the first time | A trial lists it, and the reviewed list admits it |
| A local container that gets a new address is cut | The container calls over a bridge | A machine on that bridge does | The reviewed list can name its network |
| A UDP feed that pauses for over two minutes is cut | The feed resumes | A peer that was once asked begins to call | The reviewed list admits it |

**Not tried.** Egress limits for UDP and for servers outside the catalog, and rules for pods on their node's network, would be new features. Rules for a shared address still turn connection tracking on, since only the tracker knows what a translated call dialed.
