# An exempt program is held before anybody has seen it

State: open

**Found by** the authors, as a stated limit.

**How it showed.** Its first calls can be held if its rule names no host, or if they come from an address that no agent has reported. Its first requests can be held if it takes a listed port at once from another program.

**Cause.** The host that holds sees only an address and a port.

**Fix.** None was built. A callee has nothing to go by until the caller's agent has reported. For a port, the kernel would have to check the listening socket before each hold.

**Rejected.** Sparing every host on which such a program could start would stop all tests once one such rule exists.

**Cost.** None.

**Test.** Expected to fail: `Adopting.KnownIssueAnExemptionWithNoHostSparesNoProgramThatIsYetToBeSeen`.
