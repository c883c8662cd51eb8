# One generated name in five becomes a service of its own

State: open

**Found by** a review of the code (a model), by reading.

**How it showed.** Pods of a custom object with a generated name, such as `etl-xkqzt`, get a service for that run.

**Cause.** Only the object says whether its name was generated, and the watch can't read it.

**Fix.** None. Such pods are now only watched, so none is held by mistake.

**Rejected.** Cutting any five consonants merges names such as `blog-httpd` and `blog-pgsql`.

**Cost.** None.

**Test.** Expected to fail: `LastingName.KnownIssueADrawnSuffixWithNoDigitStays`.
