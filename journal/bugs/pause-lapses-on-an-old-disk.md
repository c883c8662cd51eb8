# A new pause lapsed if one disk was put back while another controller was away

State: fixed, as far as it can be

**Found by** a review of the manual's limits (a model).

**How it showed.** Two controllers confirm a pause while the third is cut off. One's disk is put back, and the other goes away. The next term began unpaused.

**Cause.** Other changes have a third copy at the collectors. A pause got one only afterwards, and only through etcd.

**Fix.** The collectors keep the flag itself, and the command waits up to half a second for that. Takeovers and renewals heed their flags. A collector drops one once it has settings that have taken it in.

Distrusting every restarted controller while another is away would also work, but then each restart during the loss of a site would need an operator.

**What is left.** A pause must work with no collector, and then it may have two copies. If one is put back and the other is away, all that is in reach has the bytes of a history with no pause.

**Cost.** A collector that has the flag, misses the settings, and returns after a hundred more pauses causes one pause too many.

**Test.** `OneOldAndOneAway.APauseThatOnlyThoseTwoHadHolds`. It fails with the fix undone.
