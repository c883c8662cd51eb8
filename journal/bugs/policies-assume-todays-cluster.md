# Policies assumed today's labels, today's nodes and one network plugin

State: fixed

**Found by** a review of what the code assumes of other software (a model), by reading.

**How it showed.** A selector was narrowed by a label such as `version`, or made of all the labels of an Argo Rollout's or a Workflow's pods, so the next rollout cut their calls. "Every node" left out those that join later. `--egress` cut lookups at NodeLocal DNSCache. The dry run passed calls that Cilium cuts, and judged a call through a NodePort by its pod's labels, which the callee never sees.

**Cause.** What was true of the cluster at that moment was taken to last, and the dry run took one plugin's behaviour for Kubernetes' rule.

**Fix.** The watch reads whole selectors, a Rollout's from its ReplicaSets. No label that a rollout can change narrows them: a Job is told from its Deployment by whether `job-name` exists. With no selector, only a label that names the workload is trusted, and any other is a risk to accept.

The add-on's README in Kubernetes says that the DNS cache runs on its node's network, at a link-local address, and needs an `ipBlock` for the DNS Service's address. Policies now open both on port 53. Cilium's page on policies says that an `ipBlock` selects nodes only by an option, so naming nodes under Cilium is a risk. So is a list of nodes, unless the reviewed list has their networks.

The writer and the dry run both ask `MayArriveFromNode`. The dry run tries each address that the callee may see, under a lenient plugin and a strict one, and says `unknown` if they differ.

**What failed.** We first had the writer admit every node to any pod with a hostPort, and an older test caught that: it must wait until a masqueraded call is on the map. Guessing the nodes' network from their addresses was rejected, since it admits strangers.

**What is left.** No policy has run under a plugin that enforces it.

**Cost.** A workload whose selector also matches another's pods, with only a version between them, must now be inside together with that one. The watch lists Rollouts' ReplicaSets.

**Test.** watched_pods_test.cc and selector_test.cc. The eight new tests of the first were seen to fail with their fixes undone, all in one run.
