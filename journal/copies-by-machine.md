# What counts as two machines, and how a loss is noticed

## The problem

Version 0.2.0 told copies apart by a random number on each disk, and `init` accepted two collectors at one address. When that
machine was lost, so were acknowledged records. The collectors then came back empty, restored nothing from each other, called
themselves caught up, and a query printed a short answer and exited 0. So there were two faults: placement, and a loss that left no trace.

## Which identity

Our labs run many "machines" on one kernel, in network namespaces or on loopback, and configs from 0.2.0 have no field for a machine.
These options were weighed by argument; only the last was built.

| identity | fails when |
| --- | --- |
| The address in the config | One machine has two addresses, or a name and an address, or runs collectors in containers |
| `/etc/machine-id` | Cloned images share it, so a sound site would refuse every record. Containers often lack it |
| Boot ID and network namespace | Two containers on one host look like two machines, which is the very fault |
| Boot ID alone | It is safe, but every lab and trial stops |
| A `machine` field alone | It is unsafe until someone fills it in |
| **Same `machine` (by default the address) or same boot ID, unless the whole site shares one** | Virtual machines share a host and nobody says so |

The exception costs no safety. If all of a site's collectors are on one kernel, no placement can survive that machine, so all that is
left is to say so: in `init`, the log and `status`. Within such a site the config's names still separate copies, which lets the fault checker model machines.

The trap is that "all on one kernel" is a fact about peers that may be down. If the only collector on another machine is down when the
other two start, they must not conclude that they are a trial. So the exception applies only after *every* peer has reported this kernel. That verdict is
saved, since a lab would otherwise stop whenever one collector restarted while another was down, and any peer with another kernel revokes it.

Placement also had to reach three other places. The restorer counted a neighbour on the same machine as a second copy. The ranking could give an
agent two collectors of one frozen machine in a row, at 3 s for the second. And a query refused to answer with two collectors down, though one machine is allowed to fail.

## Noticing a loss

| evidence | why not, or why |
| --- | --- |
| Two disks are newer than the period | True of every new cluster, and of disks replaced one at a time with no loss |
| Peers remember each other's disk numbers | It misses an old or damaged disk, which keeps its number |
| A gap in a host's spans | A lost machine takes a host's whole history, which looks like an agent that has just started |
| **A count of the site's batches in each span** | The set only grows until it expires, so any shortfall is a loss, whatever its cause |

Every collector keeps that count, also for batches that it doesn't hold. Three false alarms had to be designed out. A batch with one copy may never have been
acknowledged, so only those with two are counted. A listing is not atomic, so a query that falls short lists again and compares with the *earlier* counts.
Collectors expire at different moments, so the last two minutes of the retention are not vouched for.

If every disk is lost, no ledger is left. Running agents then supply the run of spans that were acknowledged to them, which gives a lower bound of one batch for each host.

What remains: a double loss within 2 s of an acknowledgement, or one that later batches of the same span make up in number, can go unnoticed. If all
disks are lost and all agents restart, a query can only say when the records begin.
