# `up` asked for a restore only as it stopped the cluster

State: fixed

**Found by** an independent tester (a model). The controllers and etcd had lost their data. `ripplemap up` was silent for a minute, then named `restore`, and stopped the nodes that `restore` needs.

**Cause.** It took a cluster that is not healthy for one that has failed to start.

**Fix.** A cluster that has run before stays up. After 10 s `up` says what it waits for, and how to reach it with commands.

**Test.** `test_a_cluster_that_has_lost_its_map_stays_up_to_be_mended` in `tests/operator/up_test.py`.

**Cost.** For such a cluster `up` no longer gives up after a minute. It still does if a node ends while it waits.
