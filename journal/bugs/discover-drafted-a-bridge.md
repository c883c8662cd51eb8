# `catalog discover` drafted a bridge's address as a host's

State: fixed

**Found** by a model that read the code, and shown by a test. If only one host had recorded 172.17.0.1, the draft gave it that address, though every Docker host has it. Other hosts' calls to their own bridges would then count as calls to that host.

**Cause.** An address was taken for a host's unless several hosts reported it.

**Fix.** It is also left out if it was only ever used with the same host's other addresses.

**Test.** `Discover.AnAddressThatIsUsedOnlyWithinItsHostIsNotDrafted`.

## That fix was not enough

An independent tester (a model) applied drafts of Docker-like hosts. Its scripts were lost, so the cases were rebuilt from its summary.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One host still got 172.17.0.1, and the finder saw a false `calls` follow | "Within a host" meant that both addresses had the same reporters. Every host reports 172.17.0.2, so the call seemed to leave | Each host is judged by its own records. An address needs a peer that is surely elsewhere. An idle client or an unanswered datagram doesn't show that |
| A container's address was drafted as its host's | The same, or the container was routed. The agent's list of called addresses that are not the host's went unread | It is read. An address that only containers called from is in doubt, and is drafted only for a new host with no other |
| A container was drafted at its own address beside its published port. The next container gets that address | Every listener of a caller was drafted | The published port alone, unless another host calls the address |

Reading found one more way in: with no catalog entry, the agent named a container's calls by its highest published address, which may be the bridge's. It now keeps the one that was dialed.
And a host's port passed for listed if a container there was listed with the same number.

On real processes the rebuilt case showed the first row with its false edge, and the third, and passes now. The second row was shown only by a unit test.

**Cost.** A published container's other, unpublished ports are not drafted, since records don't say which inner port is the published one. Nor is a host's second address that only masqueraded calls use. Their calls are listed as unexplained. A container with no published port is still drafted by its address.

**Tests.** `DockerHosts.*`, `ContainerTest.AnUnlistedPublishedPortIsRecordedAsItWasDialed`.
