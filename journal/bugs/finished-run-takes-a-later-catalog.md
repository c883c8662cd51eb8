# A crashed collector's waiting flows were filed by a later catalog

State: fixed

**Found by** an independent tester (a model), in 4 runs of 4.

**How it showed.** A host was retired, and its collector was killed within the exporter's delay. The host's 20 waiting records vanished uncounted. If its address had gone to another host, they became that host's, and their client a confirmed client of a service that it never called.

**Cause.** It came with [storing flows before they are judged](../exports-are-stored-first.md). A running collector remembers each catalog with its time, but whoever finished an ended run took only the newest.

**Fix.** The finisher asks the controllers for the last day's catalogs, which they already keep for detectors' backlogs, and follows them by their times.

**Weighed.** Storing each catalog among the flows needs no controller. But a catalog can be megabytes, and would have to be stored again before it expired.

**Cost.** An ended run's flows now stay unjudged, and safe, until a controller of this release answers. After a fresh start of the controllers, only their new catalog is known.

**Test.** `Assembly.RecordsThatWaitedAtACrashStayWithTheHostThatHadTheirAddress`.
