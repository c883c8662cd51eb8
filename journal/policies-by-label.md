# Policies by label

## The problem

0.3.1 wrote a NetworkPolicy from a guess: a service's pods were those whose `app.kubernetes.io/name` equalled its name. The lab's estate labels its pods with `app`, and a watched service is called `shop/orders`, which is no label value.
So the guess would have selected nothing. The dry run tried nftables rules, whatever the estate was.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Which labels name a workload? | Its own selector, which Kubernetes doesn't let change | All of its pods' labels. `version` changes with the next rollout, and then the new pods are cut as callers and unguarded as servers |
| A selector also matches another workload, as `app=web` matches a canary | Add one label that parts them, or a `NotIn` | Leave it. The canary would get the stable pods' policy, and be admitted wherever they are |
| A CronJob whose pods have no label | Refuse, and say what to add | Select every Job of the namespace, which admits pairs that never called |
| Which ports? | All of the pod's | The declared ones. A pod needn't declare any, and a proved edge has no port, so a true call could be cut |
| A NodePort's clients | Admit all nodes and their gateways, and warn | Only the nodes that were seen. A load balancer picks any node, and Kubernetes' documentation leaves open whether a policy sees the source before or after it is rewritten |
| A perimeter with pods and plain hosts | Each format takes the others for outsiders | One answer for both. nftables rules on pods' addresses are wrong after one rollout |

None of the other ways was built. The dry run reads the policies back from their text, with the reader that `--against` already had, so a slip in the writer shows in it.
`tests/kubernetes/policies.py` is a second evaluator, which reads the API server's own objects.

No network plugin that enforces policies was found in Debian or on conda-forge, in a short search, so none has been tried.

## Deleted

`PolicyWriter`'s own label lookups and its copy of them in `RequireWholePods` and `Selects`. `PodSelectors` now answers for watched and listed pods alike.
The `pod` doubt stays, for clusters that aren't watched and for addresses that no lease names.

## What an outside check found

A model that wrote none of this code deployed an odd estate (`tests/kubernetes/odd_estate.py`), and found five wrong policies.

| find | cause | now |
| --- | --- | --- |
| `web` was told from its canary by `version In v1`, which its next rollout ends | Any label that parted them would do | The canary's own selector comes first, as a `NotIn`. A label that can change gets a warning |
| A Deployment and a CronJob of one name were selected by the version that they shared | One service has one selector | No policy is written until they share a name label. A selector for each object would be better, and was not built |
| A pod's call through another node's NodePort was cut | Its server took the node for the client, and the mapper then took that for a probe | A node's address at a NodePort's pod is an outside client's, unless it may be that pod's own probe |
| A port that only a Service declares, on a node's network, made a suspect of every workload | Such a pod's lease had only its declared ports | It has its workload's |
| A relabelled pod stayed in its workload, so the dry run passed what the policy cut | A pod kept its first name | It becomes a service of its own once its controller lets it go |

`kubectl apply --prune` missed a namespace that the file no longer named. Each policy now has a hash of the file's set of policies as a label, and one `kubectl delete -A` removes the others.

## Next

- With `--egress`, a call that was recorded at a cluster IP with no pods behind it needs a reviewed line.
