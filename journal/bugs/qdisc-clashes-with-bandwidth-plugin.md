# The agent's qdisc clashed with the CNI bandwidth plugin's

State: partly fixed

**Found by** reading the plugin's source beside ours (a model), and then imitated with `tc`.

**How it showed.** Before Linux 6.6, with the agent first, the plugin's `ingress` qdisc was refused, which fails the pod's start. With the plugin first, a starting agent exited.

**Cause.** An interface has one place for either qdisc, and the plugin wants it empty. The agent took it as soon as the veth was announced. One interface's failure also ended the walk over all of them.

**Fix.** A veth that may be a pod's is left alone for 2 s, or for 30 s once the plugin's `ifb` device has been seen on the host. Docker's bridges don't wait. Each interface now fails by itself, and `status` names it. A container's makes the host partly watched, and silence there removes no pod's edge. Packets on any other make their span incomplete.

**Options not built.** The plugin's own qdisc has no egress side, and its filter has the first priority, so it can't be shared. One long wait for all pods would hide every short job on such kernels. Waiting for the pod's first process would be exact with containerd, but needs the list of processes to be read many times a second.

**Left.** Nothing announces the end of a chain of plugins. If a host's first shaped pod takes over 2 s, it fails once, and the kubelet's next try has 30 s. Both times are guesses. A pod's calls in its wait are lost, with the span marked. A day of silence from an unwatched pod counts once the pod has moved to a watched interface.

**Test.** `BandwidthPluginTest`, and `Moving.APodsSilenceOnAPartlyWatchedHostRemovesNothing`.
