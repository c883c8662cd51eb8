# Recording a renaming

**Problem.** A rule that renamed an adopted service made a second service, and left the first with no instance for eight days. The mapper inferred renamings from where a name had stopped running, and the questions knew of none. Testers (models) showed [an empty perimeter](bugs/rename-lifted-a-perimeter.md), [ghosts in the answers](bugs/renamed-service-stayed-as-a-ghost.md) and [a stopped service that lost its edges](bugs/stopped-service-taken-for-renamed.md).

**Decision.** The leader writes the heirs' names into each instance's row, with the catalog's version. It does so for all rows when the rules change, by comparing the names that the old and the new rules give, and an agent's report of the program has the last word. `engine/catalog/renamings.h` is the only reader. A name is a former one once all of its rows have heirs.

| Option | Why it lost |
| --- | --- |
| Ask the mapper's inference in each question | It is wrong for a stopped service, and forgets a renaming when the heir stops |
| Record the heirs in the leases | A workload's lease is forgotten when it is retired, and a restore merges rows but not leases |
| One record for the whole service | A split needs to know which host went where, and a stopped instance has its own turn |
| Give the service's ID the new name | It covers neither a split nor a merger, and every stored test names its services |
| Let an old name mean its heir everywhere | After a merger, a line of a reviewed list or an `except` would silently cover more hosts. Only declared calls follow their heirs, since they have no command that could fail, and dropping one cuts a caller |

**Not done.** Edges, rates and health don't move to the heir, so they are proved and counted again. A merger doesn't put the claims of the service that grows in doubt. Both can read this record, whose version says when it happened. A split among programs that have no unit and share a row on one host isn't recorded. A service that the operator's file renames is retired as before, and has no heir.
