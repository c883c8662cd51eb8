# The Kubernetes policies did other things than their verdicts said
State: fixed

**Found by** a reading of the writer against the NetworkPolicy rules (a model). No cluster was at hand, so nothing here was tried on one. The README says so among its known issues. That line has no test that is expected to fail, since no failure is known.

| how it would show | cause | fix |
| --- | --- | --- |
| `--egress` cuts a proved callee on a machine outside the cluster | Callees were named only as pods | They are also allowed at their catalogued sockets |
| A program on the pod's own node is `BLOCKED`, and gets in | Kubernetes always admits the node | It is `NOT GUARDED` |
| So is a service in the same pods as an admitted one | Verdicts compared services, and selectors compare labels | Verdicts compare labels |
| A caller with the label `namespace: Shop` is cut off | No namespace can have that name, so its selector matches nothing | An error names the service |

**Tests.** `PerimeterTest.APolicyReachesACalleeThatRunsInNoPod`, `WhatNoPolicyCanStopIsNotCalledBlocked`, `Rules.ACallersNamespaceMustBeOneThatKubernetesCanHave`.

**Cost.** Egress policies are longer by one rule for each port of each callee. A caller outside the cluster still needs a reviewed line, since admitting a node's address would admit every pod that it masquerades.
