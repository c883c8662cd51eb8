# A translation outlived its connection
State: fixed

**Found by** an independent tester of edges (a model). The case of a frozen agent was already in the journal.

**How it showed.** A DNAT rule sent a database's calls to a standby for a minute. Afterwards a fifth of a new service's calls were recorded as going to the standby, which was stopped, and the false
edge was proved in a minute. Also, if one tuple was used three times while the agent was frozen, the first call got the second's server, in a span that counted as complete.

**Cause.** The kernel's table was keyed by tuple, and only another translation replaced an entry. A connection with no NAT left it alone.

**Fix.** Each entry has a start and an end. Any SYN on its tuple ends it, unless that packet bears the very same translation. An event gets the translation of its own time, and if that has been pushed
out the span is incomplete. UDP has no SYN, so its entry holds only while the host is seen to apply it. Events that wait for an unanswered SYN are settled when the next connection takes the tuple.

Storing "no translation" as an entry of its own was the first idea. A container's SYN is seen before NAT and again after, so each reuse would have taken both places in the history. An end time takes none, and a
connection that gets the same translation again just reopens the entry.

A packet that waits over 0.75 s for its next hop is still recorded under the address that its program dialled. Such a SYN counts as refused, and such a datagram is listed only if that server reports it or has no agent.

**Tests.** `ContainerTest.ATranslationEndsWithItsConnection`, `ACallThatIsReadAfterItsTranslationWasForgottenIsInDoubt`.

**Cost.** Once a host has translated anything, one more lookup for each SYN. A clock reading for each translated packet, and 48 more bytes in each of 16,384 entries.
