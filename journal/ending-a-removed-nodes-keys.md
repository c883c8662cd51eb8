# Ending a removed node's keys

**The problem.** A node that `init` had removed kept a good key. When its machine booted again, it took part with its old config, often beside a successor of the same name. See [the bug](bugs/removed-node-boots-back-in.md).

**The choice.** `init` has every node's certificates, so it knows the date of each key that it ends. It keeps a list of them, and writes it beside the configs of the controllers and etcd members. Each adds the list to its revocations as it starts. From there they spread, last and stop a node as any revocation does, and nodes of 0.6.0 understand them. A revocation covers a name up to a date, so a successor's later key is good.

The options that lost, none of which was built:

| Option | Why not |
| --- | --- |
| Tell the operator to run `revoke` | It is a step to forget. It needs a serving cluster, which may be what the removal is to bring back, and by name it would revoke the successor too |
| Admit only the names in a node's own config | A successor has the same name, and during a roll-out the configs differ |
| Admit only the listed addresses | NAT and DNS names break that, and an old machine may have its successor's address |
| Never use a name twice | It still needs the check by name, and operators may choose names |
| A field in the config | 0.6.0 refuses a config with an unknown field, so a change could not be rolled out to a mixed cluster |

A node that is only left out of `cluster.yaml` counts as removed. If that was a slip, putting it back gives it a new key, and `init` lists it first. Forgetting the revocation instead would have been wrong once any controller had read it.
