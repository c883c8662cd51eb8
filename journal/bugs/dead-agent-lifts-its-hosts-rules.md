# Ten minutes after an agent died, `perimeter --out` lifted its host's rules

State: partly fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** An adopted database served on after its agent died. Eleven minutes later the command exited with 0, and replaced that host's file with one that guarded nothing.

**Cause.** The instance ends after ten minutes of silence, and a host with no instance was taken to have left. So was one whose replica had only stopped.

**Fix.** The service's footprints tell where it has run. It has left such a host only when that is retired or has no address, or other services have its ports there. Until then the host's file stays, unless `--host` names it, and its silence is the risk `silent`.

**Still open.** A host that runs another member gets a new file, without the stopped one's ports. So does one that is written with `--format nftables`. Guarding the footprint's ports was not tried: they have no protocol or address.

**Cost.** A host that is gone for good needs `--accept silent` until it is retired, after 8 days. A file that is kept admits no new client.

**Tests.** `AbsentMember.*`. `KnownIssueKeepsItsRulesBesideAMemberThatRuns` shows the open part.
