# Denying one of a host's addresses did nothing

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** The list denied the only address from which a client called. Its host had a second one in the catalog, so the rules admitted both, and said nothing.

**Cause.** Allowing and denying shared one test, which asks whether the lines cover all of a host's addresses. That is the safe side only for allowing.

**Fix.** Once all clients are known, the denied addresses are taken from the admitted ones, listed or not. Cutting the whole host was rejected: the map doesn't say which address a client uses, so that could cut one that nobody denied.

**Cost.** One pass over the `deny` lines.

**Test.** `PerimeterTest.ADeniedAddressIsCutThoughItsHostHasOthers`.
