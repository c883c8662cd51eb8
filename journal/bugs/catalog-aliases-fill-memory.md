# A catalog's aliases filled the memory

State: fixed

**Found by** an independent tester of exports and the API (a model), on 0.4.0. A file of 100 KiB repeated one long text 90,000 times.

**Cause.** The limit counted values, and not their bytes.

**Fix.** The count moved into the common YAML loader, and has bytes too. A merge key, which compared every key with every other, now uses a set.

**Test.** `Aliases.CountByTheirBytes`.
