# `health` counted a refusal that the client made good

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A client tried `::1` before `127.0.0.1`. Every request succeeded, and connections were said to be failing.

**Cause.** Each refused connection counted as a failed call.

**Fix.** Refusals are excused up to the requests that the same owner made to the same instance by the other IP version in that span.

**Test.** `Refusals.AreNoFailuresIfTheSameClientThenGetsThroughByTheOtherIpVersion`.
