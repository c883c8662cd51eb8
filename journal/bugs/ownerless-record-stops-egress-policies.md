# Calls that were under way as an agent started stopped `--egress` policies

State: fixed

**Found by** `kubernetes_system`, now and then. With two labs on five cores, 5 of 13 installs then had a call in doubt, and we kept their records.

**How it showed.** No policy was written, for calls such as `node2 -> pay/payments (name)`. Each came from the first span of an agent, and nothing later settled it.

**Cause.** An agent that starts sees replies to requests that it missed. The kernel names an owner only when that sends, so each became a call by anyone on the node.

- The source address would have named the pod, but not while the source vouched for nothing. It never does for a new cluster's first span.
- The mapper drops such a row if the server's agent was watching by then, or if another program of the host has the same call. A shard knows only some of those calls. So the row stayed where the server's agent started a span later, and only in some shards.
- A pod that calls its own Service is masqueraded, so its address names nothing.
- An agent leaves out its own messages, so its first connection to a collector passed for another program's that carried none. This showed only once the replies were mended, in 2 of 10 installs.
- A request has no owner either if the kernel sends it in another task's time.

[A late DNS answer](dns-answer-while-attaching-passed-for-a-call.md) was the commonest, and has a cause of its own.

**Fix.** For 2 s after every hook is attached, a reply is not recorded if neither its request nor its owner was seen. That call is older than the records.
Any other ownerless record from a pod's address is listed under that pod, in doubt if the source doesn't vouch for that time. A request is still tested as nobody's, since [only the kernel names a caller](../only-the-kernel-names-a-caller.md).
A node's connection with no message is left out if it goes to one of Ripplemap's servers, or to a probed port of the node's own pod.
At c2f3782e the whole test then passed 3 of 3 runs, and 8 of 8 installs with two labs on five cores wrote their policies.

**Cost.** A subscriber that is older than the agent is listed up to 2 s later. An ownerless call to a service from a node's own address still waits for a decision, since it may be any pod's.

**Wrong guesses.** We first blamed ownerless requests, and listed those to no service by their address. None of the kept records had one: they were all replies.

**Tests.** `OwnersTest.AReplyToARequestFromBeforeTheAgentIsNoCall`, `Pods.AnOwnerless*`, `Pods.AProbeWhoseRequestIsInTheNextSpanIsNoCall`, `NodeTraffic.AnAgentsConnectionIsLeftOutThoughItsServersNodeIsNotYetWatched` and `Sighting.AnOwnerlessCallIsListedUnderTheHolderOfItsAddress`.
