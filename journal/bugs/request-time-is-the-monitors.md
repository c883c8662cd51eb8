# A health check's time passed for the service's

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** Users' requests took 50 ms, and `dependencies` said "A request takes 0.786 ms".

**Cause.** Calls are timed only at callers with agents, and the mean of those was given however few they were.

**Fix.** A mean needs four in five of the requests by the map's rate. Callees whose time is unknown are named.

**Cost.** An entry point with outside users has no request time.

**Test.** `Dependencies.TheTimeOfACalleeIsThatOfAllCallsToIt`.
