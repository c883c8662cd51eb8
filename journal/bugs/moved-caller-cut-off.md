# A caller that the catalog had moved was allowed, and cut off
State: fixed

**Found by** an independent tester of flow exports (a model), on real processes.

**How it showed.** The catalog moved `api` to a new host while the old instance still ran. The rules of its database said `Allowed without proof (seen): api on old -> db`, and refused that host.

**Cause.** The map keeps such calls listed for this very reason, but the perimeter admitted a named caller by its service alone, which means the catalog's hosts of today.

**Fix.** A passage from a host that its service has left admits that host too. It is listed and reviewed like any unproved call, even between two services inside. The same mistake let `--egress` cut the
calls of a service that had left a limited host.

**Tests.** `PerimeterTest.ACallerThatHasMovedIsStillAdmittedFromWhereItCalled`, `EgressSparesTheCallsOfAServiceThatHasLeftTheHost`.

**Cost.** The old host stays admitted for a day after its last call.
