# After a restore, pods that had lived since the backup were confirmed outsiders

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** The map listed their addresses as outside servers and clients, and a policy admitted one.

**Cause.** An address with no lease was an outsider's, even at a time that the watch had missed, unless a node's range had it. Where one did, the doubt was worked out and then overwritten by the record's own.

**Fix.** At such a time, a node's traffic with an unleased address in its pods' IPv4 /16 or IPv6 /48 has the doubt `NAME`, and merging records keeps it. A first version doubted only the far end, and the tester's script still found a forgotten server in its own node's records.

**Cost.** A policy waits for a decision on such a client.

**Plain hosts and dry runs** were left out at first, since the rule looked only at the recording node's pods. The leases now know each source's networks, so the rule holds for every host. A dry run says `unknown` of such an address if the watch missed both its first span and its last. This part was not rerun on real processes.

**Test.** `Pods.AnUnleasedAddressAmongThemIsNoConfirmedOutsiderWhileTheirSourceWasAway`. `Pods.NorIsItAConfirmedOutsiderInAPlainHostsRecords` and `WatchedPodsTest.AClientAmongThePodsThatCameAndWentWhileTheWatchWasAwayMayBeOne` cover the rest. Each failed before its fix.
