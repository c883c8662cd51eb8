# Reads of old versions multiplied a controller's memory

State: fixed

**Known** from an earlier measurement, in which thirty reads took a controller from 0.9 to 6.6 GB. The cache was then cut to four versions, but never measured at full size.

**Measured** with 40,000 services and no edges, and 30 readers of the whole map over HTTPS at once, spread over about 20 versions: from 372 MiB to a peak of 3,086 MiB.

**Cause.** A question keeps its version alive after the cache has dropped it. And each thread's arena keeps the room of the last version that it loaded, until the trim every 30 s.

**Fix.** An old version is loaded only once fewer than two dropped ones are still in use, and free memory is returned first. A diff's second version doesn't wait, since it
holds the first. The peak was then 1,204 MiB, from 319.

**Wrong guess.** The bound alone gained nothing: 3,279 MiB. The trim was not measured without the bound. Each figure is one run on a crowded machine.

**Test.** `GraphCache.LoadsNoMoreOldVersionsWhileQuestionsHoldTooMany` shows the bound. No test shows the trim.

**Cost.** Readers of old versions queue, and each load pays for a trim. A map with edges at this size was not measured.
