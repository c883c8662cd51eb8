# On hosts that are refused holds, `why` and `coverage` blame something else

State: fixed

**Found by** a tester (a model), on a machine with 59% steal.

**How it showed.** `coverage` said that more time wouldn't help, `why` advised another `longest_request`, and `test` kept promising "about 40 seconds to go" with no hold made.

**Cause.** The answers came from the map, and only the leader knows why an agent makes no holds.

**Fix.** The status marks the problems that stop holds. For the current map, a pair that needs holds from only such hosts is `blocked` by `holds-stopped`, with the agent's own reason. The same goes for an untested service. No time is promised until a hold has counted.

To put the reason in the map was the other choice. It changes every few seconds on such a machine, and every version is kept.

**Cost.** `coverage`, and `why` for an open pair, ask the leader for its status.

**Tests.** `States.HostsThatMakeNoHoldsAreTheObstacle` and `States.NoTimeIsPromisedBeforeAHoldHasCounted`.
