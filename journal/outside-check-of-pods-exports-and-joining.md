# The outside check of pods, exports and joining

[The last outside check](outside-check-of-pulses-and-leases.md) left out Kubernetes, flow exporters, joined hosts under faults, and a site that never returns.
A model that wrote none of that code tried each on 8213c7ff, and reviewed five changes to tests. It had three cores of a shared virtual machine.

## Kubernetes, as a new user

The estate is [odd_estate.py](../tests/kubernetes/odd_estate.py): nginx, HAProxy, Redis, dnsmasq and curl, in shapes that the project's own estate lacks.
The first trial was typed by hand, with nftables as the proxy, the `ptp` plugin and routed links. Some scenes were chosen after reading the code that names pods and writes policies.
[odd_scenes.py](../tests/kubernetes/odd_scenes.py) repeats it, and marks what is still open as an expected failure. On 8213c7ff four of its tests pass, and ten fail.

| Find | How it showed |
| --- | --- |
| **An exempt ReplicaSet is held.** Only five kinds of workload are watched, so the annotation on any other is ignored in silence | Its records had holds |
| **An exempt workload's calls are held if they come from a node's address,** as with `hostNetwork` or a masqueraded call to a NodePort | 11 and 6 records with holds in three minutes, while `coverage` called both exempt |
| **A relabelled pod** stays in its Deployment until the next leader, and is then a new service. If the Deployment was exempt, the pod is then held | Records with holds after `helm upgrade`. The script doesn't repeat this part |
| Until then, that pod takes the label away from its service, and the dry run passes its calls though the policy cuts them | `--label app=vault` found nothing. The dry run blocked 0 |
| **A policy cuts a pod's call through a NodePort.** It admits the caller by label, but the callee sees a node's address | The callee's conntrack table. The dry run does report it |
| **Beside a canary, a policy selects by `version`,** so the next rollout cuts true calls and leaves the new pods unguarded | The selector was `app=web, version=v1`, where `track != canary` would last |
| **A Deployment and a CronJob of one name admit strangers** | Their selector was `version=v1` less 20 other apps, which any later workload may match |
| **A seen call's connections a second can be 50 times too high.** They are taken to equal its requests if no connection lasts a span | 20 a second, where conntrack had 44 in two minutes |
| **An undeclared port of a `hostNetwork` pod** lists its one caller twice, once with the whole node as suspects. No policy is then written for the namespace | 11 suspects, and the doubt `pod` |
| With a `hostNetwork` workload inside, `--dry-run` describes only the nftables perimeter, above the calls that the policies would cut | "Inside" named 2 of 21 services. It has no test |

No proved edge was false. Names were right for init containers, native sidecars, named and remapped ports, `hostPort`, a pod that calls its own Service, ExternalName, UDP, a StatefulSet's peers, bare pods and a Job of under a second.
Rates of requests were within 12% of the clients' settings, which the clients themselves fall a little short of. They followed a switched Service and a `hostPort` that changed hands.
A workload that was deleted and made again kept its exemption. An upgrade, an uninstall and a new install kept the edges, seen calls and budgets, and the uninstall left no device or folder on the nodes.

## The promises

| ID | Promise |
| --- | --- |
| X1 | Each exported record is stored or counted as dropped, unless its collector is down, crashes within a tenth of a second, or loses the disk where the record waits. With two collectors, both must fail so |
| X2 | A query shows an exported record once, even if two collectors took it |
| J1 | A host that joins is on the map with its address, its services and their calls |
| J2 | No later version lacks a joined host or an adopted service |
| S1 | The cluster goes on without one of three sites, and through the runbook's steps to remove it |

The joined hosts are two that the mesh already had, and rules give their services the old names. So every earlier judgment of delays, records and edges now covers adopted services, with no new code.

X1 allows 0.25 s before a crash, since the collector waits for a crowded CPU. It takes a record to be waiting until 25 s before the previous fault began, so a lost disk excuses up to a minute or two of them.
J1 is judged on the last map, and so doesn't show that two minutes suffice.

## A change of shards left no leader

The first trial of a lost site found this. `init --remove-site` leaves two controllers, so three shards become two. Each controller then failed to lead, with `no intact copy of map/… is left`, until a third was configured 37 s later.
The likely cause, from reading the code, is that after a new split the publisher reads its draft back to compare the edges, and the draft names leases that are not stored yet. The check had changed the number of shards before, but never in a cluster with leases.

It is fixed in 3946360c. Before that, `--only number_of_shards` (to one shard) left no leader for the whole minute allowed. With it (to seven), the cluster was well after 4.1 s. The lost site was not run again.

The judge missed it, since it looked only before and after the runbook's steps. It showed as 38.7 s without a version in the table of recoveries. The judge now also looks between the steps.

## The run

`tests/outside/check.py BIN --scale 0.1 --seed 5 --only '^(?!x_|number_of_shards)'` took 27 minutes. It left out the fault that changes the number of shards, since that would presumably have left the later faults without a leader.

**It failed S1, by the bug above, and nothing else.** No version came for 82 s, until the third controller was configured. After each other fault the cluster was well within 18 s.

| Checked, through 48 faults | Result |
| --- | --- |
| 228,608 exported records | 222,180 were stored, each once. 1,700 were withheld, 2,916 were sent to collectors that were down, 104 were lost in a crash and 1,708 with a disk. None was lost otherwise |
| 2,740 withheld copies whose gap a collector could see | All were counted |
| Four joined hosts, and ten adopted services | All were mapped, and stayed. The watched and the exempt service were never held |
| 2,745,613 messages, with 8,701 holds | The longest delay was 4.7 ms. At most 1.87% of an instance's requests were held in a clock minute |
| 176,725 acknowledged records, and 1,242,951 connections | None was lost or doubled |
| 267 claims, 13 of them `depends`, and 8 gains | None was false, and no interval missed |
| 718 versions, and 782 confirmed changes | None went back |

The judge was corrected twice after the run, and the saved history was judged again. It had crashed on a newcomer's name.
It had also demanded the lost site's records of 23 queries that came after the site's removal, with a config that listed no collector. Those print nothing and succeed. No query was logged between the loss and the removal, so the run doesn't show that one fails then.

To see that the new judgments can fail, the history was falsified. A doubled record and a joined name that left a version were both reported, and so were four of five records that were deleted at random.
The fifth went unnoticed: the judge can't see a loss in a period that it excuses, or one that a collector's count of drops has room for.

## The tests that were changed

| Change | As strict as before? |
| --- | --- |
| The fault checker's rule against aiming | **It was weaker than the manual.** It allowed eight pulses where seven are promised, and took their size from the whole run, so a late pulse excused earlier holds. It now allows seven of the largest so far, and one hold. Without pulses that is the first rule's eight. Two new tests fail on the rule that it replaces, and `faults --seconds 45 --seed 1` passes |
| `SlowCommands`, with eleven frozen controllers | Yes. No assertion changed, and the other change now really comes in between, unless it takes over 5.5 s |
| The shop's `pg_hba.conf`, and `family: 4` in Node | Yes. The same calls are made and the same things are demanded. The journal admits that the lock which they avoid was never traced. An agent that starts or stops takes that lock too, and no test now has software that would feel it |
| The Kubernetes estate's connections, of 200 requests and not 20 | **Weaker.** The limit stayed, but the workload became one that is proved sooner: 91 to 149 s against 170 and 250 s. The manual gives both. With 20, a connection ends within a span, which is also the case whose rate of connections is wrong. Some clients should go back to 20 |
| `churn.py` accepts a rate that the pods' own logs show in the last two minutes | It is looser than 10% at every instant, but right: the nominal rate is no truth while Kubernetes stops the traffic, and the manual allows two minutes. Neither version notices a map that stays at the nominal rate then |

The rule against aiming can't go back to eight holds, since one honest pulse may hold more. It still reads a pulse's size from the holds that it judges, as no client can tell a pulse from single holds within 21 ms.
Its other half, eight picks, is unchanged. That is stricter than the manual: a rare client with one request in each of many large pulses could pass it within the promise.
