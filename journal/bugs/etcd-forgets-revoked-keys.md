# etcd takes a key that was revoked before its folders were lost, or under 0.4.0

State: open

**Found by** an independent tester of the fixes (a model).

**How it showed.** A revoked controller's key was refused, until all members restarted with empty folders. A key that was revoked under 0.4.0 also got answers after the upgrade.

**Cause.** [Serial numbers](etcd-takes-revoked-keys.md) are kept only in the members' folders, and only the key's own running, upgraded node supplies them.

**Fix.** None has been tried.

**Test.** None.
