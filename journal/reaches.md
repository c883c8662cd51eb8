# `reaches`: join sampled requests by connection

A shared gateway must not make all of its callers reach all of its callees, so the closure of `calls` won't do.

| option | why not |
| --- | --- |
| Ship trials to downstream hosts and look for the ripple there | Needs clock offsets, and the jitter adds up over hops |
| Compare each client host's share of a gateway's requests with the share that goes on | Two callers on one host can't be told apart, and the shares are too rough for 1 in 10,000 |
| Route each mark's connections to the next host's analyzer | Each hop takes a round, so analyzers would keep minutes of requests |
| **Each host reports a sample of traced requests, and the mapper joins them** | Built |

The sample gives every client of every service an equal part, so a quiet caller is followed through a busy gateway. It
is chosen by a hash of the connection. Taking the earliest in each span would keep chains whole, but a call and its
decoy 4 ms later would then have different chances, which is a bias towards false claims.

A mistake at a middle hop moves with the mark just as the true path does. So each request also lists decoy calls, found
4 ms earlier, with negative weight. Each reply on its trace gets decoys too, since the request's own decoy seldom gets that far:
without them, two neighbours that use one gateway gave a false edge in 6 of 56 random variants of that scene, and with them in none.

I then broke it twice. A call that fits two requests of a quiet service may be the other's, so I left such calls out, decoys too. The traps passed
on their usual seed. On 12 seeds, `worker-behind-door` failed on 7: a queued request's calls fit no lag, so they stayed while their decoys went.
I blamed the newer decoys first, and only a run of each build on the same seeds showed which change it was. Now only real calls are left out, which errs
towards too few edges. The `reaches` recall of 32 meshes fell from 25.8% to 24.9%. **A trap needs a dozen seeds.**

Another wrong guess was that the false edges came from a client's port being used twice in a span. That was at most 7 of 33 trials, and is shut too.

On the demo mesh `reaches` recall at 3 minutes went from 50% (the direct calls) to 88%. On a 400-service mesh at 15
minutes it went from 15% to 21%. The limit there is `calls` itself, since every hop must be published, and the quota of
60,000 requests a span.

`precedes` is published only for a call that directly follows a reply. Most true pairs are transitive, and the same join
could find them.
