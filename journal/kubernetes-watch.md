# Watching Kubernetes, and knowing how far the watch is sure

## The problem

A lease is only as good as the time up to which its source has seen every change. Detectors wait for that time, and holds stop when it gets old.
Kubernetes's list and watch give every change in order, but no sign of life. I checked what they promise against "Kubernetes API Concepts" in the project's own website repository, and then tried each point on the lab's 1.34.3.

## How to tell a quiet watch from a dead one

| Option | What I found |
| --- | --- |
| Wait for bookmarks | My first guess was that a short watch gets one just before its deadline. Watches of Services with timeouts of 2, 3 and 4 s got none, and the documentation promises none |
| List one object, and wait until the watch has passed that list's version | Versions may only be compared for equality, and a quiet kind's watch never gets there. Not built |
| TCP keepalive | It shows only that some proxy is alive. Not built |
| Short watches that the server ends, and one quorum read after each | Chosen. It costs about 7 requests a second for a cluster of any size, which the lab's own map confirmed |

Two more findings shaped the follower:

- `410 Gone` came as an `ERROR` event inside a 200 answer, not as a status. Both are handled.
- A watch from version 5,000,000, far in the server's future, ended in good order with no event and no error. After a restore of etcd, short watches would thus vouch for ever for a cluster that they no longer follow.
  So after any failure the follower asks for a list that is `NotOlderThan` its version, for which the documentation gives 504. That part is tested only against the mock.

The kubelet reported a pod's address up to 3 s after its `startTime` (15:49:38 and 15:49:41 for one pod), so the cluster is vouched for 3 s less far than its followers are. Detectors lag by 4 to 6 s on the lab as a result.

## Which kinds to watch

The plan named Nodes, Pods, Services and EndpointSlices. With only those, a CronJob has to be guessed from its Job's name, and a Job called `backup-20270108` would pass for a run of `backup`.
Worse, `kubectl annotate deployment ledger ripplemap.io/budget=exempt` is what people will type, and it never reaches the pods. So the watch also follows Namespaces and the five kinds of workload.
It leaves out ReplicaSets, of which each Deployment keeps ten, since a pod's `pod-template-hash` gives the Deployment's name exactly.

Ten streams have no common order. One rule covers that: a pod is kept back until its makers are known, or until all streams have passed its arrival. A test plays all 24 orders of a CronJob's four objects.

## Libraries

JSON is read by simdjson, and HTTPS is Boost.Beast's, as in our server. Both were dependencies already. I passed over libcurl, which would add its libraries to the start of every command, and didn't measure that.

`watch_bench`, with 110,000 copies of a real pod of 7.6 KB, 11,000 Deployments and 5,000 nodes, on a busy machine:

| | CPU | peak memory |
| --- | --- | --- |
| The first list, 830 MB over TLS, up to the whole report | 2.6 s | 299 MiB |
| 22,000 further events | 0.9 s | 304 MiB |

Only the leader watches, so a new leader lists everything again, and holds nothing until then. I haven't measured how long a real API server of that size takes.

## Kubernetes's own traffic

The first install listed 65 unexplained flows for an estate with 11 calls between its workloads. Most were Ripplemap's own pods, the kubelet and kube-proxy.

- My first rule dropped probes by their owner, the kubelet. A `tcpSocket` probe sends no data and so has no owner, and it came back as "only the server recorded these calls", with every workload of the node as a suspect.
- I first meant to drop NodePort clients and our own traffic too. A policy would then cut them. So they stay on the map with `expected` set, and only `coverage` and `status` pass over them.
- A server's row for a client on another node is left out if that node lists any call to the same service. That would have hidden a masqueraded NodePort call behind any pod's call from the same node.
- A node's overlay address is known only if the Node has a `podCIDR`, which the lab's don't. I considered inferring it from the pods' addresses, and didn't, since it would be wrong where pods share a subnet with other machines.
