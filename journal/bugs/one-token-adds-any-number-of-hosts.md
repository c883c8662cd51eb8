# One join token adds any number of hosts

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A token that names no hosts admitted 301, and each could then report what it liked. The test takes any limit of up to 300 for a fix.

**Cause.** Controllers store nothing about a token, so they can't count its uses.

**Fix.** None yet.

**Test.** Expected to fail: `Door.KnownIssueOneTokenAddsAnyNumberOfHosts`.
