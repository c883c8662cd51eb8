# A server's records could fill its Kubernetes node

State: fixed

**Found by** reading the chart's manual.

**How it showed.** It was not seen. Only the retention bounded the records, and a collector refuses only with 1% of its disk left, by when the kubelet evicts the node's pods.

**Cause.** A folder of the node has no size, unlike a volume.

**Fix.** `collector.max_mib` makes the store count as full at that size, indexes and sums included. It refuses, and deletes no acknowledged record early. The chart sets it to 100 GiB for servers in a node's folder.

**Cost.** A cluster that needs more pauses until the limit is raised. The map's history and waiting flow exports are not counted.

**Test.** `BatchStoreTest.AFolderAtItsLimitRefusesThroughARestartUntilRecordsExpire`, which was seen to fail without the check.
