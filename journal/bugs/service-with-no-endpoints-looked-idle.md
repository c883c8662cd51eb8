# A Service with no endpoints looked idle

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** A Deployment was scaled to 0 while a client kept calling its cluster IP. After a minute `health` showed no refusals.

**Cause.** A cluster IP belonged to a workload only through the pods in its EndpointSlices, and refusals with no service are dropped.

**Fix.** A Service with no endpoints leads to the workloads whose pods its selector fits. Remembering its last workloads would not have outlasted the leader.

**Cost.** When a Service loses or regains all its endpoints, its namespace's workloads are described again. A selector that fits nothing still names nothing.

**Test.** `EstateTest.AServiceWithNoEndpointsLeadsToTheWorkloadsThatItSelects`. It failed before the fix.
