# `status` forgets an overrun when collectors' disks are replaced in turn

State: open

**Found by** the outside check (by a model), in one run.

**How it showed.** A host overran once, and its agent was later restarted. Each collector of its site then got an empty disk, with the cluster healthy in between. The count fell from 1 to 0.

**Cause,** by reading. Collectors learn of overruns only from agents, and a refilled one gets no copy from its peers.

**Fix.** None has been tried.

**Test.** There is no quick test yet.
