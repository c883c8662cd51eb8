# etcd takes a key that was revoked before its folders were lost, or under 0.4.0

State: fixed

**Found by** an independent tester of the fixes (a model).

**How it showed.** A revoked controller's key was refused, until all members restarted with empty folders. A key that was revoked under 0.4.0 also got answers after the upgrade.

**Cause.** [Serial numbers](etcd-takes-revoked-keys.md) were kept only in the members' folders, and only the key's own running, upgraded node supplied them.

**Fix.** The supervisor checks each caller's certificate against the revocations, as every other server does, so no serial number is needed.

**Test.** `EtcdMembers.ARevokedKeyIsRefusedOnOpenAndNewConnectionsAndWithAnyRenewal`, whose members have never seen the certificate.
