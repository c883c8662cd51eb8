# With joining off, a container's address stayed open and rules adopted nothing

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** In a cluster from `init --no-joining`, `perimeter` exited with 0, and its rules admitted a stranger at a container's own address. `catalog apply` took rules for adoption, which did nothing.

**Cause.** An agent's survey of its host went only to the controllers' join port, which such a cluster lacks. A firewall that closed that port had the same effect on any host with a folder from `init`.

**Fix.** Such an agent puts its survey into its health whenever no controller takes it, and the leader reads it from the collectors. That needs no new port and no new config. A risk in `perimeter` and a warning in `apply` lost, since every perimeter of such a cluster would have had to accept the risk, and nothing would have been guarded.

**Cost.** With joining off, each agent now surveys its host, and sends the survey once a second. The leader asks each site for its agents every 5 s. A host with no agent, or with another sensor than the default, still has no survey of its containers, and `perimeter` names no risk for that.

**Test.** `JoiningTest.test_rules_adopt_and_containers_are_guarded_with_joining_off`.
