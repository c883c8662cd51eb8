# Each of a cluster's twelve followers could buffer a gibibyte

State: fixed

**Found by** a review of the design (a model), by reading. It was not seen on real processes.

**Cause.** One limit had to fit a page of 500 of the largest objects, so a faulty API server could make a controller take 12 GiB.

**Fix.** An answer may have 16 MiB, which fits any object that etcd takes by default. A page that is longer is asked for again in smaller ones. So a cluster's answers take at most 192 MiB, before they are parsed.

**Test.** `FollowerTest.APageThatIsTooLongIsAskedForInSmallerOnes`.
