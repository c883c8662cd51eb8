# An inbound sidecar doubled a service's rate

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A rule redirected a service's clients to a proxy, which passed each request on from the same host. 19 requests a second were given as 39, and a slowdown of 50 ms as 25.

**Cause.** Both arrivals were recorded under the socket that was dialed, and added up.

**Fix.** The kernel already knew that another socket had answered, and now says so in the records. While a service's clients are redirected, calls to it from its own host by a program that is no other service are second arrivals. So are its calls to itself there. They count only in the range's upper end.

**Weighed, and not built.** Telling a sidecar by its timing. A local client of a busy service is inside some open request most of the time too.

**Cost.** A local job's calls are missing from the best guess, if the service's port is redirected for another reason. The range still holds them.

**Test.** `Analyzing.ARequestThatASidecarOrTheServiceItselfPassesOnCountsOnce`.
