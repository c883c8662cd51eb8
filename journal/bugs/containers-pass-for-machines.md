# Collectors in containers with their own boot IDs passed for separate machines

State: fixed

**Found by** reading. One host's failure could take both copies of a record.

**Cause.** A boot ID that is mounted over the kernel's was taken for the operator's word. But `systemd-nspawn` and LXC mount a random one unasked.

**Fix.** Both hide or delete the file that they mount. A collector that finds such a mount refuses records until its site's machines are named, even on a physical host. A plain file still counts as a name, which test labs rely on. A manager that mounts a plain file would go unnoticed.
A collector in doubt also said that it refused, but took second copies, and peers try an unfit peer last. It now refuses those too.

**Cost.** Such containers need `init --machine`.

**Tests.** `MayShareAHost.InAContainerWhoseManagerDrewItsBootId` and `Machines.ACollectorThatMayShareItsPeersHostTakesNoSecondCopy`. No real container was tried.
