# A controller's folder, or the chart's Secrets, give the whole cluster

State: closed: a limit of the design

**Found by** a review of the documented limits (a model).

**How it shows.** Each controller has both authorities' keys and both API tokens. On Kubernetes those are in Secrets, whoever can `exec` in the command's pod is an operator, and `/metrics` is served to the network. Whoever can forge an exporter's address can forge both directions of a call.

**What was considered**, and not built. Controllers could keep only the tokens' digests, but the authority's key makes an operator's certificate anyway. They need that key for joining and renewal, and `--no-joining` already does without. An intermediate authority for agents alone, or authenticated exports, would be new features. The kubelet's probes use the port of `/metrics`, so it can't move to loopback.

**What was narrowed.** [A join token has a limit](one-token-adds-any-number-of-hosts.md).
