# etcd is asked less often while all is well

## The problem

An idle cluster of nine collectors, six detectors and three controllers took 0.8 to 1.5 cores, depending on the machine's load. Over half was etcd and its supervisors.
On a virtual machine each wake-up costs 0.1 to 0.2 ms, and there were 7,700 a second, so we counted messages.

| each second | before | after |
| --- | --- | --- |
| Supervisors' calls | 108 | 26 |
| Followers' reads of the lease | 20 | 7 |
| The leader's renewals | 10 | 10 |
| Raft's heartbeats | 40 | 20 |

## Options

| option | verdict |
| --- | --- |
| Watch the lease's key | Not built. The leader renews ten times a second, so two watchers would get 20 messages where they now make 7 calls. A silent watch also can't show that etcd works, which a follower must see before it takes over |
| Watches between supervisors | Not built. Their calls are probes, whose failure is the news |
| **Ask less often until something is amiss** | Chosen |
| Renew the lease less often | Not built. It would shorten the time that plans outlast an election in etcd |
| **One thread for etcd** (`GOMAXPROCS=1`) | Chosen. By itself it took etcd from 0.28 to 0.22 cores, side by side on four |
| **Raft's heartbeat every 100 ms, not 50** | Chosen. An election still takes 0.5 to 1 s. Not measured alone |

A follower rests only just after it has seen a new renewal. It dates each renewal by the one before, so the lease ends when it did, and a test holds it to that.

A supervisor asks the others every 1.2 s and its own etcd every 0.4 s, for as long as every member answers, serves and is near. A lost quorum shows at its own etcd, at most 0.2 s later than before, and then all are asked every 0.2 s again.

## Results

In `bench pipeline --seed 7301 --sites 1 --services 1333 --hosts 500 --rate 3.3e6 --seconds 45 --beforehand`, etcd and its supervisors went from 0.54 and 0.55 cores to between 0.25 and 0.33, in seven runs.

An idle cluster was measured side by side only while the machine's host took a third of its CPU. etcd and its supervisors went from 0.53 to 0.35 cores, and the whole from 1.39 to 1.12. In a second pair the whole did not fall, though the new side was being profiled, and its wake-ups went from 7,700 to 5,700 a second.
The aim of 0.2 cores is **missed**. What is left is spread thinly: each collector answers about 25 calls a second for its state and its lists, and probes its disk.
