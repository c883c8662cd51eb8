# A rule against a call was kept while a sidecar carried it

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A service dialed a forbidden one 500 times through a redirect to a local proxy.

**Cause.** Only rules about dependencies followed relays.

**Fix.** A rule against a call is in doubt if a forbidden service calls a relay that calls the callee. With `new_since`, one of the two calls must be new.

**Test.** `Rules.AgainstACallAreInDoubtWhileAProxyCouldCarryIt`.
