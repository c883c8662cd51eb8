# After a restore, pods that had lived since the backup were confirmed outsiders

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** The map listed their addresses as outside servers and clients, and a policy admitted one.

**Cause.** An address with no lease was an outsider's, even at a time that the watch had missed, unless a node's range had it. Where one did, the doubt was worked out and then overwritten by the record's own.

**Fix.** At such a time, a node's traffic with an unleased address in its pods' IPv4 /16 or IPv6 /48 has the doubt `NAME`, and merging records keeps it. A first version doubted only the far end, and the tester's script still found a forgotten server in its own node's records.

**Cost.** A policy waits for a decision on such a client. Plain hosts' records are not doubted in this way, and a dry run's verdict on such a pod is unchanged.

**Test.** `Pods.AnUnleasedAddressAmongThemIsNoConfirmedOutsiderWhileTheirSourceWasAway`. It failed before the fix.
