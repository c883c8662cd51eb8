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
