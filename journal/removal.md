# Removing an edge

An edge may go only by a test that shows absence. A call that got rarer or slower must stay.

Coins aren't needed: a call that exists adds connections during its request, whatever its lag. So the test counts calls
during a request, less those in as long a time before it.

The first version used a null of a fifth of the former rate, and removed a true call that had become 200 times rarer, at
a statistic of 2,198. Three things were wrong.

- The margin was far wider than the data needed. It is now a fiftieth, and a tenth only after 12 hours.
- Nobody else was known to use the channel, so the connections that were left could only be that call's. Removal on a
  channel with traffic now needs other services' edges to explain most of it.
- The link wasn't found again, because I had flattened its histogram to the old, much higher background. The counts are
  now dropped instead.

No statistic can tell a vanished call from a job that runs twice a day, so there is also a least wait: 35 minutes for a
call that was steady and busy, 12 hours otherwise, and twice any pause seen before. A call that runs only in office
hours is removed on its first night, found again in the morning, and kept from then on.

## Generated meshes: most vanished calls were never even doubted

All of the above was tuned on `meshes/churn.json`, where each case has a host to itself. On a generated mesh (80 services,
30 hosts, 4,000 connections a second, `--churn 0.3 --churn-seconds 7200`, seed 901) only 6 of 31 vanished edges were gone after
4 hours, and over half of the rest weren't stale. Bursts, and neighbours that the same users set off, leave a wide link where
the call was, and any link counted as the call. A weak link on a silent channel never expired at all.

| change | why |
| --- | --- |
| Doubt a call when it stops looking as it did, host by host | A sharp, clear link that becomes a wide one is a change |
| Retest a doubted call at once | Doubt is now cheap to raise, so coins must be able to lift it |
| Test each host apart, and let one decide | Summed, the busiest and most biased channel drowned the others. Any host that still shows the call has a veto |
| Don't restart the wait for a young analyzer | The counts need no links, and every detector restart had cost 12 hours |

That gave 16 of 32, and 20 of 31 on seed 902, with no true edge removed. Most of the rest were still in their 12 hours' wait. The price
was 4 and 5 true edges in doubt at the end, of some 170 and 120: their clear link had gone, and the retest had not finished.

## Three ways to cancel a call

With the links no longer vetoing so much, the count had to be sound by itself. It wasn't. Printing every watch's tallies showed:

- **A true call after slow work scored 0.15 a request, not 1.** Taking the first request that overlapped no other put a lull
  before each, and the calls that the lull lacked fell into the request. Requests are now taken by number.
- **A client that calls B and then A** puts a call into the time before each request, which cancels A's own. So does a closed
  loop. A second count, against a time 137 ms earlier, must agree at a looser margin, and clockwork arrivals give no evidence.
- **Excusing a call for each nested request to a neighbour scored −0.12,** against a margin of 0.02. Others' calls were excused
  during requests and not before them. Now every local request excuses one, and one that made no call adds one.

The first run on `churn.json` then removed the call that gets 200 times rarer, once more. What was known to be "others'" on its channel
was only the error in its own rate, and 0.005 is below the margin. That error is now allowed for, and a count that is plainly
above 0 removes nothing, however small.

## A call that moves behind a neighbour

| option | verdict |
| --- | --- |
| Ignore all calls while the neighbour is at work | Not built. It would hide a call that A makes in parallel |
| Subtract the neighbour's calls for each request | Not built. That rate differs by endpoint, and would have to be right to 2% |
| One call for each local request, and a `MOVED` bet on the neighbour's holds | Failed on `churn.json`: at 200 calls a second, most 4 ms holds contain someone else's |
| The same, but count calls during the holds against an earlier time | Chosen |

It works only for a neighbour that makes one call for each request. One that calls sometimes, or several times, leaves the edge stale.

## `reaches` and `precedes`

We found no coin test for their absence. Either is true if any path makes it so, on any host, and a popular callee has many
paths that the map doesn't know. A test that the old path is gone would remove true edges. So they go only when the records
leave no chain of connections at all, and on shared hosts that is seldom.

## Fresh meshes

With all of the above, and `--churn-seconds 14400`:

| mesh | run | vanished edges | removed | busy ones removed within an hour | left, stale / not yet | true edges removed |
| --- | --- | --- | --- | --- | --- | --- |
| `churn.json` | a day | 6 | 6, within 71 minutes | | 0 / 0 | 0 |
| 30 services, 12 hosts, 400 a second, `--churn 0.4`, seeds 913 and 914 | 26 hours | 15 | 5 | 4 of 10 | 10 / 0 | 0 |
| 80 services, 30 hosts, 2,000 a second, `--churn 0.3`, seed 915 | 5.5 hours | 32 | 12 | 12 of 22 | 17 / 3 | 0 |

The guards against cancelling cost removals, and no `reaches` or `precedes` edge went on a generated mesh. `churn.json` also ran for a week (689f5e1), with all 6 removed and no true edge.

## One host can't speak for another site

A 20-hour run on a fresh mesh (80 services, `--churn 0.3`, seed 921) **removed a true edge**. The call had not changed. The service that sent most of
its requests had stopped, so one site's channel fell silent, and that was proof enough. In another site a different service still used the endpoint, about once
a second. Instances in one site share their requests, so one of them may still decide for its site. Now every site that made the call, or hints at
it, must be decided.

The first fix asked only sites with a sighting or a clear link, on the guess that the call had shown there too seldom. It passed its unit test, and the
mesh still removed the edge: that site's links had never been clear. Any link that is not refuted now counts, and the edge stays.
The price, over 20 hours on seeds 921 and 922: 44 of 72 vanished calls were removed, where 54 had been.

## Not solved

A vanished call stays stale if all of its hosts in some site have a pool to the callee, since it may have moved there, or if its requests
set off others' calls on every host.

## Since 0.3.0: a day of silence, and nothing else

All of the above is gone. The counting tests removed true edges: a call of 10 a second that moved behind the reply into a batch, and one between two runs of a job. Each asked whether
calls still *follow requests*, which a true call need not do. With owners, the plain question is whether the caller has made the call at all. So an edge goes only after 24 hours and
10 minutes of complete records without a call that could be its own. The ten minutes are for a daily job that starts late. A host's clock is its count of complete spans, so an
outage stops it. A vanished call is now stale after 15 minutes and removed after a day, where the old tests took 40 minutes at best and never removed 28 of 72.
