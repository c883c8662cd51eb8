# A leaked certificate works until its authority is replaced

State: open

**Found by** a reading of `docs/security.md` against the brief (a model).

**How it shows.** A node or a client that is given a new certificate can still be impersonated with its old one.

**Cause.** A server checks only that the authority signed a certificate, and which role and name it has.

**Fix.** None was tried: a list of revoked certificates, and a way to spread it, would be a new feature. Replacing the authority shuts the old certificate out, at the cost of a restart of every node.

**Test.** `KnownIssue.ACertificateThatWasReplacedIsRefused`.
