# BPF data planes went around the hook, and spans stayed complete

State: partly fixed

**Found by** reading Cilium's delivery code beside ours (a model), and then imitated in network namespaces.

**How it showed.** A program on the uplink hands packets to a pod by `bpf_redirect_peer`. They pass neither the host's end of the veth nor the host's IP layer. The capture check passed after such a datagram, and after a whole call whose packets entered the pod unseen. So a span could be complete though the pod's requests were missing.

**Cause.** The check compared the programs' count with the host's IP counters, which miss these packets too. Its other evidence took three acknowledgements of unseen bytes in one span. A server with one request on each connection makes none. The reading had guessed that the spans would be incomplete anyway, and that was wrong.

**Fix.** The check reads each container's own end of its link, by the namespace's ID, which needs no `CAP_SYS_ADMIN`. If that end has counted more than the host's, the link is bypassed for its life. The far end is read first, so traffic in flight can't cause a false alarm. Linux counts such packets only since 6.7, and in the stable releases that took commit 024ee930cb3c. So the programs also note a container that answers a handshake, or acknowledges the first bytes, that never passed. The span is then incomplete, and `status` names the interface and the kind of data plane.

**Options not built.** Taking the packet at the uplink would record what the data plane then drops or translates. A hook inside the pod needs `CAP_SYS_ADMIN`, and a delay line in each pod. `bpf_redirect_neigh` needed nothing, since it passes the egress hook.

**Left.** These pods aren't watched, and the whole node is in doubt. `coverage` says only that no complete records come, and points to `status`. The test machine's kernel has no netkit, so that rests on the driver's source: a redirected packet counts as sent at the pod's end, and not as received at the host's.

**Test.** `DataPlaneTest`.

**What failed.** Two versions put the new check inside `VisitEnd`, whose frame then passed 96 bytes, and Linux 6.1 refused the programs for their stack. It now runs before that function, at the price of one more lookup for each TCP packet that a container sends.
