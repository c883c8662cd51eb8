# Limits follow programs

Testers found many ways to have an exempt service held. Most had one cause: a limit hung on a name, or on a leader's memory, and both change by themselves.

## What is stored

The catalog now keeps a footprint for each adopted service and host: the program's unit or container, its commands, its ports, and the services that it was before. Footprints only grow while a limit rests on them.
`LimitsOn` works out every limit from them, the rules and the policy, so silence, a new name and a new leader change nothing.

| Option | Verdict |
| --- | --- |
| Store the covered hosts in the policy | The policy lives in etcd and may take 256 KiB. One exempt unit on 15,000 hosts would fill it |
| Store them in the leases | Those are forgotten an hour after they end, are saved only with a version of the map, and are not at hand when `catalog apply` is checked |
| Store footprints only for services with a limit | An exemption that is given after the agent has died would cover no host, and `budget` followed at once by `apply` would race |
| **Store every adopted service's in its catalog entry** | Chosen. A new instance on a host now makes a version of the catalog |

## Which program is the same

The first design compared footprints afresh at each step. On paper it failed in both directions. If a shared command was enough, stopping one exempt nginx exempted all others on its host. If it counted only while the other was away, a limit came and went with no order.
So kinship is decided once, when a program first has a name or a port, and is stored. A sure likeness is always noted. A doubtful one is noted only if the earlier service has a limit then, and a budget for the new name overrules it.

Permission is not inherited. A budget for `nginx` on staging would otherwise end the watch of a production service that once had that name.

The seeded test found a fault in the first version: a service that was retired while idle no longer had its host spared once that was retired too. An exempt service now stays.

## Not covered

A program that changes its unit, its command and its port at once is a new program. So is one that starts on another host under another name.
