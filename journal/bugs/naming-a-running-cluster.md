# Naming a running cluster stopped its map and ended its exemptions

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** `helm upgrade --set clusterName=east` succeeded. The agents kept their old names, so no new call was listed. Once they were restarted, a workload that `ripplemap budget` had exempted was held.

**Cause.** The name goes before those of the source, the nodes and the workloads. So a new one makes a second cluster at the same addresses, with no calls and no budgets.

**Fix.** The chart refuses another name before it changes anything, as it refuses another site. The servers' volumes have the name, so that holds after the namespace is deleted. For older volumes it comes from the controller's stored config.
A name can also change in `otherClusters` or a controller's config. A running pod is then known by its UID, and brings its workload's limits to the new name. It also shows the cluster's old name, so workloads with no pod keep their budgets too.

**A second fix.** The seen calls stayed with the old names. A map now lists them under the workload that has the old one among its origins, once no watch vouches for the old cluster. Edges are proved again under the new names, and the old ones [are removed](earlier-calls-keep-old-names.md).

**Cost.** A cluster that the chart's servers run in can't be renamed without deleting its data.

**Tests.** `HooksTest.AClusterKeepsItsName`, `SoDoesOneWhoseVolumesAreOf040`, and `RenamedCluster.*`. Also `Moving.ARenamedClustersCallsFollowItsWorkloads`.
