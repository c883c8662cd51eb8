# Behind a Unix socket every call had a gain of 1

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** An application behind a proxy made ten queries for each request. `--slow 50ms` gave 50 ms for a true 500.

**Cause.** A request over a Unix socket is recorded only as its caller's call, so the service had no rate. An unknown ratio was taken for 1.

**Fix.** The mapper adds those calls to the service's rate, and an unknown ratio stays unknown.

**Cost.** The rate of a Unix socket counts writes, so it can be too high. That cancels out for the service's callers, but not in its own row.

**Test.** `Clients.OfAUnixSocketCountInTheServicesRate`.
