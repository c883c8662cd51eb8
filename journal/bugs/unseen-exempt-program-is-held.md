# An exempt program is held before anybody has seen it

State: closed, as a limit

**Found by** the authors, as a stated limit.

**How it showed.** Its first calls can be held if its rule names no host.

**Cause.** The host that holds sees only an address and a port. Take two scenes with the rule `unit: vault`: in one vault starts on app1 and calls db, and in the other an allowed neighbour makes that call. Until app1's agent has reported, db has the same packets and the same plan in both, so it holds in both or in neither.

**Fix.** None is possible for those seconds, short of marking the caller's packets. Two longer cases are fixed. A host whose agent is silent is now spared by such a rule, until 20 s after it is back. A program that [takes a listed port at once](new-listener-was-held.md) is spared too.

**Rejected.** Sparing every host on which such a program could start would stop all tests once one such rule exists. Doing so only while the rule fits nothing would stop them for a rule that is applied ahead, and still miss the second host.

Refusing a rule with no host would refuse the manual's own examples and most rows of a CMDB, and would leave such a program with no exemption at all. For a gateway or a new address, holding only listed clients while any exemption exists would end all holds on users' requests, on which the proofs of an entry point's calls rest. Neither was built or measured.

**Cost.** While a joined host's agent is down, its calls earn their servers nothing.

**Test.** Expected to fail: `Adopting.KnownIssueAnExemptionWithNoHostSparesNoProgramThatIsYetToBeSeen`. `Adopting.AnExemptionWithNoHostSparesAHostWhoseProgramsAreUnknown` failed before its fix.
