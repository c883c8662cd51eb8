# The rules drop fast one-way datagrams to a translated shared address

State: open

**Found by** an independent tester of the fixes to perimeters (a model).

**How it shows.** A host translates and masquerades a shared UDP address. A client with no agent sends from one socket, in turn, to that address and to another port of the host. At 200 rounds a second nothing was lost,
at 1,000 up to 16 of 4,000 datagrams, and at 5,000 over a quarter. Requests that get replies lose nothing. The dry run shows no cut.

**Cause,** inferred. [The guard for such addresses](rules-guard-only-listed-addresses.md) notes a caller in a set, and any other call from that port deletes the note. Deleted elements stay until the kernel collects them,
so adding the same key again comes to fail, and the packet falls through to the refusal.

**Not yet tried.** Accepting the packet when the note can't be made, which would let a stranger past at such rates. Without the deletion the rules reset unrelated calls, which is worse.

**Test.** None. The rate at which it begins depends on the kernel, so a test would not fail reliably.
