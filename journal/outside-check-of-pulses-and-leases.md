# The outside check of pulses and leases

Since [the last outside check](outside-check-of-the-redesigns.md), agents have begun to pulse, and clusters to publish `depends`. Rates are stored beside the versions, instances have leases, and hosts join with a token.
A model that wrote none of that code listed what is promised of it, extended [tests/outside](../tests/outside/README.md), and tried an upgrade from 0.3.1. It also followed the manual on joining, and reviewed the tests that were replaced.

## The promises

These come on top of [the earlier list](outside-check-of-the-redesigns.md#the-promises). The checker prints the ID of the older promise that each one extends.

| ID | Promise | Judged |
| --- | --- | --- |
| B1, B2 | Pulses and single holds together delay no request by over 5 ms, and at most 2% of an instance's requests in a minute | Yes, by the clients' own timing |
| B2 | They also keep to a lower budget | Yes, at 0.5% |
| A4 | A client's holds run ahead of its 2% by at most seven pulses. It was four holds | Yes, loosely |
| C1 to C3, B4 | A pause, a lost role or a failed agent stops pulses as it stops other holds | Yes |
| A17 | No request or call of an exempt service is held | Yes. Its calls were not judged before |
| B7 | `A depends D` only if A's answers wait for D, directly or through a chain | Each claim, but not the rate |
| B6 | Its record has each part's statistic, and anyone can compute them again | Yes, by the checker's formulas and by `verify` |
| B9 | It leaves only by a newer, stored record, also through failovers and new shards | That none leaves |
| | Its interval misses the true gain at most once in 20 | Printed |
| B8, C12 | A version never changes, though its rates move beside it | Its edges, with their rates. The current rates are not judged |
| O | An upgrade keeps records, versions and settings, and 0.3.1's backups restore | Yes |
| | A record is named by the lease of its time, and another unit at a leased port is never held | For joined hosts, by `tests/stack/port_takeover.py`. Not for pods |
| | A source that is behind gets no holds, proofs or removals | No |
| | A host joins with one command, an adopted service is only watched, and an exemption counts wherever it stands | Tried once, as a user |
| | Renewal needs no restart, and a revoked key is refused within seconds | No. Only mistaken `revoke` commands were tried |

## What changed in the checker

- **New traffic.** One service is exempt for the whole run, and calls the busiest callee. Another has a budget of 0.5%.
- **The faults wait** for the first `depends` edge. A run fails if it has none, or if its clients saw no pulse.
- **Two allowances.** A client may run ahead by seven pulses, as the manual now says. Services that share a process may have `depends` edges, which need no owner.
- **`--upgrade-from`** starts on an older release, and follows the changelog's steps under load.

To see that the new judgments can fail, a real history was falsified in four ways: 60 more holds at the lower budget, one hold on the exempt service's call, a call made not to wait, and a stored effect set to 0. Each was reported.

## The runs

All had four cores of a shared virtual machine (AMD EPYC, Linux 7.3).

| Code | Options | Result |
| --- | --- | --- |
| 5f29a43c | `--scale 0.25 --seed 1` | Stopped after 14 faults, since a second cluster shared its cores. Another program used up the machine's memory during the first fault, and three calls failed then. One recovery took over a minute |
| d535e154 | `--scale 0.25 --seed 2` | Stopped after 22 faults. Delays, maps, settings and acknowledged records were judged, with no breach: 5,932 holds, 211 pulses of five or more, and 15 `depends` edges |
| 0ec979cb | `--scale 0.2 --seed 3`, nine other faults | No breach, by all judgments but the one for pulses on a lower budget, which was added after it |
| f53eaa84 | `--scale 0.25 --seed 4` | **No breach in all 47 faults,** and recovery within 10.2 s. It was stopped after `verify`, and its saved history was then judged. [The manual](../docs/internals/development.md#checking-the-promises) has its figures |

## What it found

| Find | State |
| --- | --- |
| **A busy service with a budget under 1% is never pulsed.** The first odds are 1%. An agent sits out odds above its budget, and with no marks the schedule takes a slot to cost one request, so it never lowers them enough. `coverage` doesn't say so | Fixed in 84c5091e, which caps the odds at the budget. The last run then pulsed that service within its 0.5%, and proved its caller to depend on it |
| **An exemption that fits no program was accepted in silence.** `{unit: postgresql, holds: exempt}` missed `postgresql@15-main`, which a later rule then allowed to be held | `catalog apply` now refuses it without `--ahead` |
| **An adopted caller's first seconds stay listed as a second flow,** from its unit, even once the call is proved. If another service then takes the callee's port, that flow is listed as going to the new one | Open |
| **Gains read low.** One of 15 intervals missed: 0 to 0.95, where the truth is 1. Another true gain of 1 was estimated at 0.33. Seven upper bounds were between 17 and 1,021. In the last run 2 of 10 missed, both ending at 0.94 where the truth is 1. That is more than the promised 1 in 20 | Open, and stated in the manual |
| **Starved controllers hand the lead round.** When all three were short of CPU, each gave way in turn because "its links to the others are slow". That was the recovery of over a minute, and one of 39 s | [Fixed](bugs/starved-controllers-pass-the-lead.md) |

## The upgrade

A running 0.3.1 cluster of 33 nodes moved to b3402ccd, with `--scale 0.05`. etcd's members, the collectors and the agents went one at a time, and the controllers and detectors together, as the changelog says.
Its 108,459 records, 36 edges, pause, budgets and false rate stayed, and so did the three versions that were compared. No hold began during the pause. Its backup then restored onto empty disks, and `verify` passed.
The checker did report that the catalogs differed. The new release prints more fields, though they are empty, and the comparison now leaves out empty fields. With that, both releases print the same catalog for a saved map. The upgrade itself was not run again.

## Joining, as a new user

About 30 ordinary slips were tried: a wrong site or unit of time, a token with spaces or a Windows line end, no root, a name that differs only in case, mistaken `revoke` commands, and misspelt rules.
Each either worked or gave an error that names its cause, but for the exemption above. Calls were on the map 39 s after the join. A host may join as `localhost`.
When exempt units took the ports of held ones, the agents counted no more holds, and no wrong edge appeared.

## The tests that were replaced

The review read each change. It ran none of these tests.

| Test | As strict as before? |
| --- | --- |
| `UnconfirmedChange.*`, for an expected failure | Stricter. It demands the right revision and policy, and that the change shows once it is safe |
| Two pauses on a rolled-back etcd | Yes. Revision 2 is still demanded, from etcd, and the reply is checked too |
| `SlowCommands`, whose fake controller has revision 1000 | Yes. A high revision can refuse nothing, so only the commands' ages can |
| The outside check's relay under `chrt` | Yes. It changes no judgment, and removes a fault that nobody meant |
| Four expected failures on datagrams, two on exports, the quick requests and the rereader | Stricter. Each now demands the right answer or a doubt |
| The server on a high port | Nearly. It demands a doubt of a flow that has lasted 2 s. The old one demanded it of a single datagram |
| A container's own address, the stand-in, and a router's exporter | They pin the same answer as the expected failures did, but call it an assumption. The answer is no better |
| Seven SYNs, which were a refusal | The verdict changed to a doubt, and is still tested. Three SYNs must still be a refusal |
| The real stack's kills, which forgive a failure that doesn't last | It was weaker: a true dependent that failed only once was forgiven too. Mended: only a service with no awaited path to the victim is |
| A collector's retention, and a datagram that waits for its next hop | Yes. Only the setting-up changed, and the second gained an assertion |
| The fault checker's rule against aiming | **Weaker** for requests: eight of the largest pulses, where it was eight holds. The manual promises seven. The pulses' size is read from the holds that are judged, as in this check. Replies keep the old limit |
| A pulse on one connection, a service's first own calls, and the two expected failures of `depends` | Stricter. Two other deceptive scenes are new expected failures |
| A new connection's prompt turns | Yes, for turns of different lengths. Equal ones now count as requests, and have their own test |
| The pairing of requests and answers | **Weaker.** No unit test shows that a coarse clock gives no times. A connection that overlapped is no longer left out, by design |

Two testers' scripts were adapted, and both originals do contradict later decisions. One needs a budget to be confirmed with one copy, and the other needs `calls` from agents that name no caller.
The first adapted script now shows only that the pause is in the backup, since the exemption is refused. On 0.3.1 it shows both, and passes. The second is stricter in that the ratio must become known, but it no longer has an edge from before the change of sensor.

## What this doesn't cover

- Kubernetes, pods' leases, flow exporters, and pulses that only exports measure.
- Joined hosts under faults, and `init --joining` on an upgraded cluster.
- Stalls. The second run had 24 delays of over 5 ms, up to 13.3 ms, while other clusters shared its cores. A stall of the packet's own CPU explains each, so the checker took none for a hold, and `status` counted none.
- Its services answer within a millisecond or two, which suits pulses. It says nothing of recall on slower ones, and a few dozen claims can't show a false rate.
