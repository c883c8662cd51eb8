# Claims leave the map with no true record, or never leave

State: fixed

**Found by** a reading of the promises against the code.

**How it showed.**
- A `waits` that failed its retest only went stale, so a false one from an earlier release would last as long as its call.
- A retired service's edges went by a record of "a day of complete records", on no hosts.
- A stored `precedes` stayed while its first service had requests.

**Cause.** Silence was the only kind of removal, and the saved state didn't say under which rules a claim was proved.

**Fix.** A removal may have `grounds`, in test records of format 3: `retired`, with the catalog's version, `withdrawn` or `unconfirmed`. `why`, `diff` and `verify` show them.
Opening a state of format 1 or 2 drops its open tests and doubts its claims. A doubted `waits`, or a call that had to be attributed, is stale at once. It goes if its test has gained nothing in an hour, or six for a call, of traffic and records with no pause.
Evidence has a new field number, so an old detector's doesn't count during an upgrade.

**Tests.** `FormatTwoStateTest.*`, `Removing.ARetiredCallersEdgesGoAfterADay` and `Verifying.GroundsExcuseARemovalFromProofButNoEdge`.

**Weighed.** Failing a retest only by losing bets would never end most false claims: under the new rules they get no bet at all. So a true claim that is slow to prove can go too, and comes back when it is proved.
For that reason only doubted claims can fail. Any other that isn't confirmed stays, as stale.

**Why a doubted true edge can still go.** Take a stored `waits` whose answers are no longer shown. One server pushes to a subscriber that acknowledges, and another answers a client that asks again at once. Until holds tell them apart, both send the same packets.
Keeping both would keep a false claim, so both go after a recorded retest, and the true one returns with its proof.
