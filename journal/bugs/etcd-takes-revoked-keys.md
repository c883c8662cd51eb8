# etcd's own ports took a revoked key

State: partly fixed

**Found by** a review of the documented limits (a model).

**How it showed.** A revoked member's key still got answers from another member's etcd, though its supervisor and all other nodes refused it.

**Cause.** etcd checked only that its authority had signed the certificate. Its `--client-crl-file` and `--peer-crl-file` go by serial numbers, a revocation names a holder, and nobody kept the numbers.

**Fix.** The supervisor ends TLS on both ports (`Gate`), and checks the caller's key before it passes any bytes, either way. etcd listens only on Unix sockets. A member that is revoked, and has shown no good key since, loses its seat, so etcd no longer calls its address.

**What failed.** The first fix kept a register of serial numbers, and wrote etcd a list of the revoked ones. It left open connections alone, and missed a renewal that a thief had asked for, and [any certificate that it had not been told of](etcd-forgets-revoked-keys.md). Its file also had the name of the folder of renewals, so a member that had fetched a lost renewal was unhealthy for good. The register is deleted.

**What is left.** When etcd calls another member, it takes any key of its authority that names that address. That helps only a thief who can answer at the address after its member has come back with a new key. Closing it needs a gate on outgoing calls too, and so other URLs for the seats, which members of 0.4.0 could not call during an upgrade. It was not built.

Three cheaper ways were tried on etcd 3.4.23, against a stand-in that answered with a revoked key for three seconds:

| way | result |
| --- | --- |
| `--peer-crl-file` with that key's serial number | 64 requests arrived. etcd checks the list only for callers |
| The good members' own certificates as `--peer-trusted-ca-file` | None arrived, and a good key got 64. But a file that was replaced under a running etcd had no effect, so every renewal would restart every other member |
| `HTTPS_PROXY`, to send its calls through the supervisor | All 65 went to the proxy, but none for a member on loopback. TLS 1.3 hides the certificate from a proxy, so it would have to end TLS under an authority of its own |

Removing etcd would end this too, and delete more than any of these adds.

**What the fix broke,** by an independent tester of it (a model). A supervisor that restarted while cut from a rekeyed member removed its seat again and again. It now notes on disk that the member has shown a good key, which `OneThatHasANewKeyAfterARevocationGetsASeatAgain` tests. With an empty disk it removes the seat once, and the member joins again.

**Cost.** Each message to etcd passes through the supervisor, so a frozen supervisor now cuts its etcd off. A member's data folder must be on a file system that can hold a Unix socket.

**Tests.** `EtcdMembers.ARevokedKeyIsRefusedOnOpenAndNewConnectionsAndWithAnyRenewal` and `ARevokedMemberLosesItsSeatAndGetsNoMoreEntries`, which both failed before, and `test_etcds_own_port_refuses_a_revoked_key`. `KnownIssueEtcdCallsARevokedKeyAtTheAddressOfARekeyedMember` shows what is left.
