# A controller's folder, or the chart's Secrets, give the whole cluster

State: closed: a limit of the design

**Found by** a review of the documented limits (a model).

**How it shows.** Each controller has both authorities' keys and both API tokens. On Kubernetes those are in Secrets, whoever can `exec` in the command's pod is an operator, and `/metrics` is served to the network. Whoever can forge an exporter's address can forge both directions of a call.

**Why no default can be narrowed.** These are arguments from the code and the chart. None of the changes was built.

| change | why it gains nothing, or is a new feature |
| --- | --- |
| Controllers keep only the tokens' digests | The authority's key makes an operator's certificate, which may do all that the tokens may |
| Controllers lack the authorities' keys | Joining and renewal need them, and `--no-joining` does without. Even then a controller's own key sends plans and writes the settings in etcd, so its folder still gives the cluster |
| Only one controller has them | Joining and renewal would stop with one machine, and the row above still holds |
| The command's pod is a reader | The right to `exec` in the namespace also reaches a controller's container, and so its keys. The documented commands would stop working |
| The keys are not in Secrets | Any other store of the chart's is readable by whoever can start a pod there. A key service outside would be a new feature |
| `/metrics` listens on loopback in the chart | The kubelet's probes and Prometheus come over the network. A NetworkPolicy would not cover the agents, which use their nodes' network |
| A collector tells a forged export | Exports are off by default, and only listed addresses are heard. A datagram has nothing else that names its sender. Taking only TCP would shut out every NetFlow exporter, and TLS would be a new feature |

**What was narrowed.** [A join token has a limit](one-token-adds-any-number-of-hosts.md).
