# Some work on a span grew with the square of its rows

State: fixed

**Found by** the agent (a model), with a test that counts basic blocks at 200 and 1,600 rows. It covers decoding, resolving, analysing and summing, for eight kinds of row.

**Cause.** For each request on loopback, a detector went through all of its owner's listeners. For each port behind `docker-proxy`, detectors and collectors went through every listener of the host. Each row then took five times the work at the larger size.

**Fix.** The listeners are indexed once.

**Test.** `Growth.EightTimesASpansRowsTakeTheSameWorkForEachRow`. It failed for those three before the fix.

**Pairs of callees.** While a service's calls were unproved, each pair of its callees had a test. That took 71 s for 13 spans of a service that called 1,600 others. Each open call is now paired with about 32 at a time, and keeps the best.
The tests are `Growth.AServicesWorkGrowsNoFasterThanItsCallees`, which was expected to fail before, and `Questions.APairAmongManyCalleesIsFoundWhenItsTurnComesAndThenKept`.

**Cost.** Two small tables for each span.

**It came back once.** The requests that a sidecar took were summed anew for each client host. The same test failed, and they are now summed once for each channel.
