# The rules' priority tags were lost to other firewalls, or left on packets

State: fixed

**Found by** independent testers of perimeters (models), as three leads. Each repeated on real nftables.

| beside | what happened |
| --- | --- |
| A firewall that sets packet priorities, on a router under `--egress` | A machine wired to its bridge was taken for a container, and cut |
| The bridge table of earlier rules, after a reload without `--egress` | Forwarded SYNs kept the priority `fffe:0`, unless IPv4 forwarding reset it |
| A second perimeter that guards the same shared address | An allowed, masqueraded call left with the first one's tag |

**Cause.** Each tag assumed that nothing else wrote a priority while it was on, and that whoever set it was there to take it off.

**Fix.** The bridge table tags a wired machine's SYN whatever priority it has. Ahead of other firewalls, the main table trades the tag for a note of the sender and its link, which lasts a second. Rules without `--egress` clear the tag too.
A shared address's suspect no longer gets back a priority that is another perimeter's tag.

**Rejected.** Deleting the bridge table in every file: the file would then fail on a kernel without that family. Leaving a suspect that has a tag to the other perimeter: a stranger would get in if a firewall gave it such a priority.

**Tests.** `test_another_firewall_may_classify_a_wired_machines_packets`, `test_a_bridge_table_that_is_left_over_tags_nothing_that_is_routed` and `test_perimeters_that_guard_one_address_leave_no_tag_on_allowed_calls`.

**Cost.** A wired machine's SYN loses a priority that it had before the bridge table, and a suspect of two perimeters may lose its own. Each arriving packet passes one more rule, or with `--egress` two more chains; not measured.
A firewall that sets priorities below -500 in `prerouting`, or after -1 on the bridge, still wipes the tag.
