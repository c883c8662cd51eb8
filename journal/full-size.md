# Ten times Kestrel, on one mesh

## The question

Does the cluster's cost stay linear up to 40,000 services on 15,000 hosts, with 100 million requests and 20 million connections a second, when each role has machines of its own? Do 48 cores carry it?
And does every acknowledged record survive the loss of a collector, a detector and the leader at that load, and then of a site?

One machine of 32 cores can't answer that. It can't even simulate Kestrel's tenth of that load in real time beside the cluster, which is why `bench pipeline` has `--beforehand`.
15,000 agents also need more open files than one process may have, and a minute of their records would fill the disk several times.

The smallest cluster that answers it is found in two steps. First Kestrel's size runs on 19 machines, which gives the reference for recall and cost, and the senders' own cost. Then machines are added for ten times that.
