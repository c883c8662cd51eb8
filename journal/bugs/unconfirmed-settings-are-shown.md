# `status` can show a change that is never confirmed, and its revision is then used again

State: fixed

**Found by** an independent tester (a model), once, on one starved core. A `catalog apply` reached etcd as revision 35 during a takeover, and failed, as it should. `status` gave revision 35, then 34 for 5 s, and then another 35.

**Cause.** A command changes etcd first and the replicas second, and reads take the settings from etcd alone. A takeover overwrites a change that came after its own read of etcd, and a founding of etcd loses one that no replica has.
No confirmed change is lost. But a request that names the first 35 is taken for one about the second.

**Fix.** A reader finishes the writer's work. If etcd has a change that the head lacks, it makes that safe before it answers, and the replicas refuse if the term has ended. Otherwise a read costs nothing more.
A pause sends its settings along with its flag, and returns no revision if only the flag is taken. Other commands first read a safe revision, for one more round trip. `backup` still takes etcd's settings, so that the last controller can be backed up.

| option | verdict |
| --- | --- |
| Show only the head's settings | A confirmed change would be hidden until a leader publishes, which is never while there is none |
| Show what a safe set of replicas has | Two copies under different terms are not safe, since a term between them may lack the change |
| Start each term's revisions above any possible one | Every failover would refuse the requests that name a revision |

**Tests.** `UnconfirmedChange.*`. The simulation now reads the settings, and with the old read put back it finds a revision shown twice (`PutBack.SettingsReadFromEtcdAloneShowARevisionTwice`). It forgets what was shown when a disk is lost.
