# A collector's crash lost the exported calls of UDP clients on low ports

State: fixed

**Found by** an independent tester of a fix (a model). It was never released. The case was rebuilt from the finder's summary.

**How it showed.** A collector was killed some seconds after it got the records of two calls. The call from port 40000 was stored at the next start, and the one from port 4000 was not.

**Cause.** The fix for [a query from a service's port number](query-from-a-services-port-number.md) kept such flows in the orienter for all of `delay_seconds`. Only what has left the orienter is [logged](exports-wait-in-memory.md).

**Fix.** That change is [undone](low-port-client-turned-around.md). A UDP flow with a listed port never waits there.

**Test.** `ChancePort.AClientOnALowPortOutlastsACrash`.

**Cost.** The older bug is open again.
