# A new pause lapsed if one disk was put back while another controller was away

State: fixed

**Found by** a review of the manual's limits (a model).

**How it showed.** Two controllers confirm a pause while the third is cut off. One's disk is put back, and the other goes away. The next term began unpaused.

**Cause.** Other changes have a third copy at the collectors. A pause got one only afterwards, and only through etcd.

**Fix.** The collectors keep the flag itself, and the command waits up to half a second for that. Takeovers and renewals heed their flags. A collector drops one once it has settings that have taken it in.

Distrusting every restarted controller while another is away would also work, but then each restart during the loss of a site would need an operator.

That left a pause with two copies while no collector and no third controller was in reach. On real processes such a pause exited with 0, and the next term began unpaused. No rule at the takeover can help, since all that is in reach has the bytes of a history with no pause.
So a pause is now confirmed as a change is: with a copy at the collectors, or else on every controller. With two copies it acts at once, and the command fails and says so. The simulation no longer excuses a pause that goes with one lost disk.

That fix took slow collectors for absent ones. With a controller away and syncs of 1.5 s, `pause` exited with 1 on real processes. It now waits up to 15 s for collectors that answer, and acts meanwhile.
We kept the failure for a pause that can get no third copy. Exit 0 says that it outlasts a disk which is put back, and with two copies it doesn't.

**Cost.** `pause` exits with 1 while a controller is away and no site has half of its collectors in reach.

**Tests.** `OneOldAndOneAway.APauseThatOnlyThoseTwoHadHolds`, `Controllers.APauseWithTwoCopiesActsButIsConfirmedOnlyWithAThird` and `APauseWaitsForSlowCollectorsWhileAControllerIsAway`. Each fails without its fix.
