# A request that calls its service's second port twice earns twice

State: open

**Found by** an independent tester of the budget (a model), while checking [the bound on ports](exchanges-that-are-not-requests.md).

**How it showed.** A service lists ports 443 and 8000. For each request, nginx on 443 calls the application on 8000 twice over loopback: `auth_request`, and then `proxy_pass`.
By request IDs in a capture of the delay line, 42 of 1,201 requests were held in a minute (3.5%), where 2% is promised. A larger scene gave 3.4 to 3.8%, and 0.3.0 gave 3.9 and 4.4%. Without `auth_request` it was 1.6%.

**Cause.** `engine/budget/alike.h` fits all of an instance's holds into the held port's budget. We took it as certain that a service has at least as many requests as any one of its ports. That is so only if no request reaches a port twice.
The two calls come on separate connections, so the rule that joins a connection's turns doesn't see them.

**What we weighed, and didn't build.**

- Taking the quietest port's count is safe here, but a metrics port would then stop all holds.
- Letting connections from the instance's own host earn nothing would stop all holds on a service that is called only from that host, as behind a sidecar.
  Doing so only when another port has outside traffic has the metrics port's trouble again.

**What an operator can do.** Divide the service's budget by the number of calls. The unit test shows that half keeps 2% for two calls; we didn't try it with nginx.

**Test.** `KnownIssue.ARequestThatCallsAnotherPortTwiceEarnsTwice`.
