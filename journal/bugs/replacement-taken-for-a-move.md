# `init` refused to replace a node under its old name

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model). Release 0.4.0 did not have it.

**How it showed.** The runbook's `init --remove etcd-2 --etcd SITE=NEW` exited with 1, and asked for `--move`.

**Cause.** An earlier fix checked the description before it touched any folder. The check then read the removed node's folder as the newcomer's.

**Fix.** It is told which names are removed.

**Cost.** None.

**Test.** `ClusterFolder.ANewNodeMayTakeARemovedOnesNameAtAnotherAddress`.
