# A leader that nobody could connect to kept the lead

State: fixed

**Found by** an independent tester of the servers (a model), on 0.4.0. Its machine took no connections, while its own worked. No detector reached it, and the map stood still.

**Cause.** A leader resigned only if it had neither a detector nor a collector, and it dials the collectors itself. The map needs both.

**Fix.** It resigns after 30 s without either one.

**Cost.** A leader can't tell this from detectors that are all down. While they are, the lead moves every half minute, and each move uses a version.

**Test.** `Term.EndsWhenNoDetectorReachesItThoughItReachesTheCollectors`.
