# Detectors take whole hosts from the leader, and keep them

## The problem

An analyzer learns a host's lag laws from span to span, and loses them when the host moves. Each (host, span) must count
once, whoever dies. And a span needs the reply trials that other sites' servers made for it.

## Who analyses what

| option | verdict |
| --- | --- |
| Hash hosts over the detectors registered in etcd | Not built. It ignores load, and each change of membership moves hosts between healthy detectors |
| A queue of (host, span) pieces | Not built. It balances perfectly, but the model would have to travel with each piece |
| The leader assigns hosts, in its replies to the detectors' reports | Chosen. Detectors need no etcd credentials, and the one process that counts evidence also says where each host stands |

Counting once needs no fencing of detectors: the leader takes a span only if it is later than the host's last.

At 2 million records a second over 1,500 hosts, the busiest of six detectors carried 1.13 times the mean, and 1.15 at
3 million after one was killed. So splitting a host was not built.

Balancing at first applied at any load. In a four-host cluster that meant a host could move, and lose its model, just
because its traffic had begun. Below 20,000 records a second nothing moves now.

## When

A fixed wait for the other sites would be paid on every span. Instead a detector lists the span every 100 ms from its
sealing time, and starts when every host that sealed the one before has sealed this one. The leader starts its round by
the same rule. In a small cluster reports were ready 1.06 to 1.15 s after the span's end, of which 1 s is the sealing
grace.

The first scanner had one window of 12 spans for each site, starting at its slowest host, and gave up on a span after a
minute. Flow exporters seal spans up to 8 minutes late, so their hosts were never analysed; and waiting for them would
have kept the rest of the site from the newest span. Hosts that are behind now get windows of their own.

A test of a long outage also showed that a detector stopped at 24 unsaved reports for a host, although the leader had
them all, and then gained one span for each pass. Only reports that the leader lacks count towards that limit now.

## Pausing

A pause must hold within 2 s even if the leader is frozen or cut off just then. Pushing it quickly can't promise that. So
plans expire 1.9 s after the leader last read the policy from etcd. The price is that an election in etcd stops marking
for a second or two.

## Listing only its own hosts

Each detector listed every site's pieces, ten times a second until all had sealed, so its work grew with the estate. It needs the other hosts only to know when their reply
trials are in. Waiting for its own hosts alone would always miss the same late sealers. So it now names its hosts, and each collector adds how many seals it holds for each span. The detector
starts when a site's sum is as high as for the span before. That sum doesn't depend on which collectors hold the copies. A detector still holds the whole catalog.

## Fetching ahead

At ten times Kestrel, each thread fetched one host's span and then analysed it, and no span began before the last had ended. Detectors were 30% idle and two minutes behind.

| change | why |
| --- | --- |
| Twelve threads only fetch, up to 1,024 batches ahead, across the spans of a pass. One thread for each core analyses whatever is ready | A slow collector or a large host holds up no other host. An [earlier try](bugs/detectors-fall-behind-on-idle-cores.md) kept the barrier between spans |
| Hosts on the same collectors are fetched in one call, 24 batches at a time | A call costs a collector 0.2 ms, and a real network 2 to 10 ms |
| Hosts with one span go first, and backlogs are cut so that a pass ends in time | Late hosts held up punctual ones. Their lateness no longer counts as the detector's lag either |
| Polls ask only for the counts of seals | They named all of a detector's hosts to each collector, up to ten times a second |
| A listing or a request for trials gives the last collector 100 ms, or as long again as the others took | Every batch is on two |
| Collectors leave out the trials of their peers' copies, unless one has failed to answer | Each trial came twice |
| Reports are divided by the thread that made them | That was done under the lock that all threads need |
| Collectors are asked once a second whether they live, and not four times | It was 5% of six detectors' time at an eighth of Kestrel |

These went in together, and loopback shows little of them. Fetching and trials were 5% of the detectors' samples before and 5% after, of a total that [fell to under half](a-ration-of-messages.md).
Passes still don't overlap, so each begins with two round trips in which no core works.
