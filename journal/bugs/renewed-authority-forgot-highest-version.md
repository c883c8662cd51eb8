# A command forgot the highest version once it had renewed the authority

State: fixed

**Found by** a tester of the operator's tools (a model), by reading.

**How it showed.** The notes on the highest version and on revocations would begin again, so a map that had gone back would be believed.

**Cause.** They are filed under a hash of the authority's certificate, which a command overwrites with its renewal.

**Fix.** The command keeps the certificate as it was given, beside the renewal, and files its notes under that.

**Test.** `RenewInPlace.KeepsTheAuthorityByWhichTheClusterIsKnown`.
