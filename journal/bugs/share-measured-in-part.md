# A share was "measured" though only a part of it was

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** A gate was "19%, measured" where every request failed, since the other 81% went by a path that can't be proved. The losses of a primary and of its idle standby were both "50%, measured".

**Cause.** A share was measured if its lower and upper estimates agreed. Both left out unproved paths, and both assumed even use of instances, independent paths, and callers that are treated alike.

**Fix.** The share has bounds that assume none of this. Along a path they are the least and the most overlap that the rates allow. Over paths they are the largest and the sum, with calls in doubt and unlisted relays. A partly lost service may take any share. Only narrow bounds give `share`, and a cell shows the range if other paths may wait.

**What failed.** We first clamped the old estimate into the bounds. The generated maps at once gave 0.238 for a true 0.2, so the figure now stays near both ends.

**Cost.** On a simulated map, 27 of 198 measured rows have a measured share, where 31 did.

**Test.** `Amounts.AShareIsNotMeasuredWhileAnotherPathMayWait` and `AHostsShareOfInstancesIsNoMeasurement`.
