# A host with IPv6 had complete spans by NetFlow v5
State: fixed

**Found by** an independent tester of the exports (a model), by reading.

**How it showed.** In a unit test, a host with an IPv6 address had complete spans, though its exporter's format can't hold that address.

**Cause.** An unbroken sequence passed for proof that all traffic had been exported.

**Fix.** If the catalog gives a host or one of its services an IPv6 address, its spans are incomplete while one of its exporters sends only v5. `status` says why. The records are still stored.

**Cost.** Such a host is no longer tested. IPv6 at `::1` or at an [unlisted address](exporter-misses-unlisted-address.md) still goes unnoticed: the catalog and the exports are then the same as those of a host without it.

**Test.** `Accounting.AHostWithIpv6HasNoCompleteSpanByNetflow5`, which we saw fail before the fix.
