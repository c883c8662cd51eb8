# Strict egress rules spared a limited host's own container

State: fixed

**Found by** an independent tester of the fixes to perimeters (a model), on real processes. It came with [the fix to the dry run](dry-run-misses-a-forwarded-client.md).

**How it showed.** A routed container called a service outside the perimeter while its host's agent was down, or from a veth with a subnet. The rules of `--strict --egress` let it through, and nothing said so.

**Cause.** An address that no agent had claimed was taken for another machine's, if all limited hosts had agents. An agent's silence doesn't show that.

**Fix.** That inference is deleted. `--strict` spares only reviewed addresses. The review list offers the others, with or without `--strict`, and a strict answer and dry run show them.
Keeping track of the agent's gaps would not have covered the links that it doesn't watch.

**Test.** `PerimeterTest.StrictEgressSparesNoAddressUnreviewed`.

**Cost.** With `--egress`, the review list has a line for each outside client of a forbidden service, and a strict dry run exits with 3 for those that aren't reviewed. One line for a prefix covers a public service's clients.
