# An exported connection kept the catalog of its start
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** An address was added to the catalog while a client had a busy connection to it. That client was never listed, and the rules cut it.

**Cause.** A record was placed by the catalog of its start, and some exporters repeat the start in every part.

**Fix.** A record's time before the change is filed by the old catalog, and the rest by the new one.

**What we rejected.** Cutting the record in two before its parts are matched gives one connection two starts, each of which makes the other look late.

**Cost.** One or two more look-ups of the ends, for records that are not whole pairs.

**Test.** `Assembly.AConnectionThatOutlastsAChangeOfTheCatalogFollowsIt`.
