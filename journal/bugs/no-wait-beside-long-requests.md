# `no-wait` while a quarter of the requests wait, if those take over 6 s

State: fixed

**Found by** a tester (a model), twice on a Java server.

**How it showed.** Three requests in four forgot ten writes each. The fourth waited for a read, and then worked for 7 s. The pair was `no-wait`.

**Cause.** A long request's row has no answer yet, so it was dropped. It then counted only as one call in 31.

**Fix.** A reply that comes before an answer which the records lack counts as [a request that may wait](../what-no-wait-must-know.md).

**Test.** `Forgetful.NorOneOfARequestThatOutlastsTheRecords`.
