# etcd's own ports took a revoked key

State: fixed for new connections

**Found by** a review of the documented limits (a model).

**How it showed.** A revoked member's key still got answers from another member's etcd, though its supervisor and all other nodes refused it.

**Cause.** etcd checked only that its authority had signed the certificate. Its `--client-crl-file` and `--peer-crl-file` go by serial numbers, a revocation names a holder, and nobody kept the numbers.

**Fix.** Members and controllers tell the supervisors the numbers of their first certificate and of each renewal. The supervisors keep them on disk and tell each other, and each writes a list of the revoked ones. etcd's source shows that it reads the list for each connection and checks no signature, so no authority's key is needed.

**What failed.** Numbers that follow from the holder would need no register, but would miss every certificate that exists. Restarting etcd would end its open connections, but with the revoked member gone, that costs the quorum. Neither was built.

**What is left.** etcd keeps a connection that was open, and checks no list when it calls the revoked member's address. A renewal that a thief has asked for is not in the register. So the manual still says to replace etcd's authority after a leak.

**Cost.** Each controller calls the supervisors every 20 s.

**Test.** `test_etcds_own_port_refuses_a_revoked_key`, which was an expected failure, and certificate_register_test.cc.
