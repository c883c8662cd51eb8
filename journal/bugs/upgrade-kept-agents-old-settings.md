# An upgrade didn't give the agents their new settings
State: fixed

**Found by** an independent tester of Kubernetes (a model), by reading.

**How it would show.** `helm upgrade --set agents.config...` succeeded, and changed nothing until an agent's pod happened to be replaced.

**Cause.** An agent gets its settings from a controller when it joins, and its DaemonSet doesn't hold them.

**Fix.** A Secret notes the settings that the agents have. If they differ after the servers' restarts, the hook rolls the DaemonSet.

**Rejected.** The usual checksum in the pod's template. Helm would restart the agents before the controllers, and they would be given the old settings again.

**Cost.** The first upgrade from 0.4.0 restarts the agents twice.

**Test.** `HooksTest.AgentsAreRestartedOnlyForNewSettingsThatAllControllersHave`. On the lab, the new value was in the agent's config afterwards.
