# `catalog discover` drafted a bridge's address as a host's

State: fixed

**Found** by a model that read the code, and shown by a test. If only one host had recorded 172.17.0.1, the draft gave it that address, though every Docker host has it. Other hosts' calls to their own bridges would then count as calls to that host.

**Cause.** An address was taken for a host's unless several hosts reported it.

**Fix.** It is also left out if it was only ever used with the same host's other addresses.

**Test.** `Discover.AnAddressThatIsUsedOnlyWithinItsHostIsNotDrafted`.
