# The dry run missed a call that a router's strict egress rules cut
State: fixed

**Found by** an independent tester of perimeters (a model), on real processes.

**How it showed.** An unlisted machine behind a limited router's bridge called a service outside the perimeter, which recorded it. With `--egress --strict` the rules cut that call.
The dry run exited with 0, and the review list had no line for it.

**Cause.** `--strict` took every unlisted address for a possible container, and the dry run took none for one. No record says which router forwards a call.

**Fix.** The answer warns, and the review list has a line for each such address. The dry run tries each unlisted client as if a limited host forwarded it, and lists those that would be cut.

| rejected | why |
| --- | --- |
| Spare the addresses that no limited host's agent has claimed | It [spared containers](strict-egress-spared-a-container.md) |
| Always spare recorded clients | On a host with no agent, that lets its containers past `--strict` |

**Tests.** `test_a_strict_dry_run_and_review_show_the_cut_call_of_a_machine_behind_a_router`, on real nftables, and `PerimeterTest.StrictEgressSparesNoAddressUnreviewed`.

**Cost.** The dry run has `blocked_if_forwarded`. The review list has lines for clients that pass no limited host.
