# Two things that only the operator knows

## Heirs of a lower budget (B46)

0.3.1 inferred which new service took over from an exempt one, by matching ports, addresses and programs across catalogs, and remembered up to 2,000 places that had been given up. Testers (models) found seven ways past it, and each added a rule.
A rename that also changed the port could never be seen at all.

| option | verdict |
| --- | --- |
| Keep inferring, and refuse only when the list of places overflows | Not built. It closes the known case, and leaves the guess |
| A field for heirs in the catalog file | Not built. It would have to exist in three file formats, and would stay there long after the one change that it is about |
| **Refuse until `--heir OLD=NEW` or `--no-heir OLD`** | Chosen. Telling that a service loses something is easy, and may err on the side of asking |

The names travel in gRPC headers, with the command's revision, so wildcards stand in for long lists. A restore has nobody to ask, so it pauses and names the service. Places that 0.3.1 had kept vacant cause one question, at the next catalog in which anything grows.
About 200 lines of inference went, and 130 came.

## Guests on one host (B45)

A guest can't see its host. So a collector that finds the `hypervisor` flag in `/proc/cpuinfo` counts no second copy, and says what to set, unless every collector of its site has a `machine`.

It refuses at run time, and not at its start, because only its peers' boot IDs show whether they are other guests at all. A trial, the demo and the tests run on one kernel, and need no names.
A boot ID that is mounted over the kernel's counts as a name: whoever mounts it has said which machine this is, and test labs do that to stand for many machines. Container managers do it too, and [were told apart later](bugs/containers-pass-for-machines.md).
ARM has no such flag.

The first version put the check where a collector decides whether it is alone. Its state then said that it refused, but the forwarder, which asks another function, went on acknowledging. The test caught it.
