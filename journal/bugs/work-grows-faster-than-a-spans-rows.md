# Some work on a span grew with the square of its rows

State: partly fixed

**Found by** the agent (a model), with a test that counts basic blocks at 200 and 1,600 rows. It covers decoding, resolving, analysing and summing, for eight kinds of row.

**Cause.** For each request on loopback, a detector went through all of its owner's listeners. For each port behind `docker-proxy`, detectors and collectors went through every listener of the host. Each row then took five times the work at the larger size.

**Fix.** The listeners are indexed once.

**Test.** `Growth.EightTimesASpansRowsTakeTheSameWorkForEachRow`. It failed for those three before the fix.

**Still open.** While a service's calls are unproved, each pair of its callees has a test, so that work grows with their square. The test took 71 s with a service that called 1,600 others for 13 spans, most of it there. A limit on pairs would change what can be proved, and none was tried. Expected to fail: `Growth.KnownIssueAServicesWorkGrowsFasterThanItsCallees`.

**Cost.** Two small tables for each span.
