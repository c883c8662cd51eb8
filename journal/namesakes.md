# A command line that two services have names neither

**The problem.** An agent knew the tenant of a listed socket by its command line, where it had no unit or host name of its own. Two containers that both ran `node server.js` were one workload,
so when one took the other's port, its calls were proved as the other's. The wrong assumption was that a command line names one workload. It can be checked: agents see which lines the listed services have.

| option | why not |
| --- | --- |
| Every new container is in doubt | Sound, but each `docker compose up` of any service would stop its proofs until someone edits the catalog |
| A hash of the names of the environment's variables | Two services from one template have the same, and an upgrade that adds one has another. It is a guess both ways |
| The image | The kernel shows only an inode of the executable, which two services share when they share a base image |
| Doubt a line that two services have on this host | Built first. A scheduler moves a service from another host, and this agent has never seen it |
| **The same, and the leader tells of lines that are shared across hosts** | Built. Agents report hashes with their health, and plans list the services that have a namesake |

With a namesake, a process must agree with an earlier tenant in how it was started. My first rule was that any one feature that agreed would do. It is wrong:
a service that takes another's port often takes `--port 8001` too, so the arguments agree exactly when they must not count. So the features have an order (container, working directory, arguments), and the first in which the two services differ decides.

A process that has both services' sockets is never doubted for this, since an owner with two services proves no call. An agent remembers a namesake for a day after the last plan that told of it, because a new leader hasn't heard from a dead host.

**What is left.** A program that is no listed service, or one that has never run, takes a listed port with the tenant's own command line. The old process ends, a new one with the same name answers at the same socket, and no other service has that name.
An upgrade looks the same in every record, and may change the image, the folder and the arguments too. So that stays an assumption.

**Tests.** `Namesakes.*` and `Plans.TellBothHostsWhenTwoServicesHaveOneCommandLine`. `tests/stack/workloads_test.py` has two real processes with one script. Its other pairs all ran `shop.py`, which would now make them namesakes, so each got a script of its own.

**A mistake.** The first version asked, for each of a process's ports and each other socket, whether the process had that one too. With 45 listed ports in one process, that took most of an agent's main loop, and the outside check found an agent that went a minute without a plan.
It is now asked once for each process, and a judgement of such a process takes 14 µs. The outside check was not run again.
