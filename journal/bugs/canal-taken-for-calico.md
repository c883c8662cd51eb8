# Canal's nodes were taken to have no range of pods

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** A node's calls to pods would be listed as an outside client's.

**Cause.** Any annotation of Calico's was taken to mean that the range is unused.

**Fix.** The range counts if the node also has flannel's annotation. This was not run on a real Canal.

**Cost.** None.

**Test.** `EstateTest.ANodesGatewaysDependOnItsNetworkPlugin`.
