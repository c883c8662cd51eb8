# `health` gave low rates after restarts

State: fixed

**Found by** [the outside check](../outside-check-of-0.4.0.md), and traced by an independent tester who checked a record of requests (a model).

**How it showed.** 13 of 3,311 rates were wrong, such as 17 a second for a true 50. The callee had been adopted.

**Cause.** A new leader can't vouch for leases in the time that it missed. Calls and refusals to those services were left out, but their spans still counted in full.

**Fix.** Nothing that was seen is left out. What has no sure name counts as unsure for each edge that it may be of, and a rate is unknown if that could add a twentieth.

**What failed.** We first blamed restarts of agents and collectors. It was the leader each time. The first fix left out only the unknown rate from the JSON, which a program written for 0.4.0 read as 0. Now all of that period's figures go together.

**Cost.** The rate of the day stays unknown until the sure calls outnumber the unsure ones twenty times.

**Test.** `HealthMeter.CallsAndRefusalsToANameInDoubtAreUnsure`.
