# etcd's own ports take a revoked key

State: open

**Found by** a review of the documented limits (a model).

**How it shows.** A revoked member's key still gets answers from another member's etcd, though its supervisor and all other nodes refuse it.

**Cause.** etcd checks only that its authority has signed the certificate.

**Fix.** None yet. After such a leak, replace etcd's authority.

**What failed.** etcd's `--client-crl-file` and `--peer-crl-file` go by serial numbers. A revocation names a holder, and nobody keeps the serial numbers of that holder's certificates and renewals. It would take a register of those, or a proxy before etcd. Neither was tried.

**Cost.** None that matters.

**Test.** `test_etcds_own_port_refuses_a_revoked_key`, which is expected to fail.
