# A removed node that booted again broke the cluster

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A machine or a site was removed and replaced by the runbook, and later its power came back. The old etcd member and its namesake took each other's seat for ever, and one more failure stopped the cluster. The old controller could win the lead and keep it, so that the new site was not mapped.

**Cause.** `init` only took a node out of the others' lists. Every server admits any good key of the right role, and the node's key stayed good. The same held for a node that was moved, or left out of `cluster.yaml`.

**Fix.** `init` revokes those keys, by a file in the folders that it rolls out, and dates a successor's key after them. See [the decision](../ending-a-removed-nodes-keys.md). A controller also asks the other controllers for revocations as it starts, since it may have taken its own check-in.

**Cost.** Controllers or etcd members that are moved in one `init` must all be stopped first, as the runbook says: the first to start revokes the others' old keys.

**Test.** `JoiningTest.test_a_removed_node_that_boots_again_is_refused_beside_its_namesake`, `ClusterFolder.ARemovedNodesKeysEndAndItsSuccessorsAreGoodWhateverTheClock`, and the three tests after it.
