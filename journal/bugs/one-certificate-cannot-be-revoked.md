# A leaked certificate works until its authority is replaced

State: fixed

**Found by** a reading of `docs/security.md` against the brief (a model).

**How it shows.** A node or a client that is given a new certificate can still be impersonated with its old one.

**Cause.** A server checks only that the authority signed a certificate, and which role and name it has.

**Fix.** `ripplemap revoke`: see [keys that keep themselves](../keys-that-keep-themselves.md).

**Test.** `Rpc.ARevokedKeyIsRefusedOnItsOpenConnectionAndAfterRenewalButItsReplacementIsNot`, and the scene `keys` of `tests/stack/joining_scenes.py`.
