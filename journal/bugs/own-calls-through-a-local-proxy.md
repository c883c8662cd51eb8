# A service that calls itself through a local proxy has over 2% of its requests held

State: open

**Found by** an independent tester of the holds (a model), while checking [the fix for own calls](a-port-called-twice.md).

**How it showed.** A service has ports 443 and 8000. Each request calls 8000 three times, through an unlisted nginx on the same host. 41 of 1,021 requests were delayed, and 39 of 811. With direct calls it was 21 or 22 of 1,340.

**Cause.** `own_calls.h` takes a call for the instance's own only if its program has answered for the instance. The proxy never has, so each of its calls earns as a neighbour's request does.

**What we weighed, and didn't build.** No fix was tried.

- Taking every local call for an own one. A service whose callers are all local would then have the budget of its metrics port, which is none.
- Taking a program for the instance's own once the instance has called it. A sidecar carries both the service's calls and all its requests, so that service would get no holds either.

**Best next idea.** Note for each program whether all the connections that it has answered came from one instance's programs, and if so take its calls for that instance's own. Note the instance and not the calling program, or a restart of the service undoes it.
That covers a proxy that serves nobody else. A shared sidecar needs each call matched to the request that caused it. Both add work on every port of the host, and the programs have no stack to spare on Linux 6.1.

**Meanwhile,** divide the service's budget by the number of such calls in a request.

**Test,** expected to fail: `KnownIssue.OwnCallsThroughALocalProxyEarnHolds`.
