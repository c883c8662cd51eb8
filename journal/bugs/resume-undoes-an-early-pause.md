# An older `resume` undoes a pause made while the cluster has no settings

State: open

**Found by** a retester of the controllers (a model), on real processes, 2 of 2 times at a first start and 2 of 2 before a `restore`.

**How it shows.** A `resume` stalls for about 2 s on its way. Meanwhile a `pause` is confirmed, and the settings then appear, paused. The `resume` lifts the pause. Before such a pause could succeed at all, it failed, and the restored cluster was not paused either.

**Cause,** by reading. `AddEarlyPause` raises the revision but lists no command, and a command's age is compared only with those of listed ones. `Join` may take a fork's pause without its command in the same way.

**Fix.** None has been tried. The early pause should be listed as a command.

**Test.** None yet.
