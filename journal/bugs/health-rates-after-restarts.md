# `health` gave low rates after restarts

State: open

**Found by** [the outside check](../outside-check-of-0.4.0.md), on a38ef502: 13 of 3,311 rates were wrong, such as 17 a second for a true 43 to 56. Those that were read were on a joined host, after its agent or the collectors had restarted.

**Cause.** It has not been traced. One guess is that calls go unnamed while the host's leases are in doubt, and that the period still counts in full. The map's rates are unknown in that case.

**Test.** Only `tests/outside/check.py` shows it. It has no quick test yet.
