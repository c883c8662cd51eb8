# Exported replies between two listed UDP ports are listed as calls

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A proxy on port 5060 asked a registrar on 5060, which only answered. The map listed a seen call each way, so the proxy's perimeter admitted the registrar's host. Nothing was proved.

**Cause.** When both ends are listed, each direction is recorded as its sender's call.

**Why it is open.** softflowd gives both directions the same times, and puts the lower address first, so its records are the same whichever end asks. Where times do differ, a flow that lasts is cut at any packet.
A guess would cut off a true client half of the time. The agent tells the two apart by the pauses.

**No fix is possible with softflowd.** We had it read two captures of ten exchanges, which differed only in who asked. The decoded records were the same, with `-b` and without. So whatever drops the false call from one drops the true call from the other.

**Test.** `KnownIssue.RepliesBetweenTwoListedUdpPortsAreCallsToo`.

**Since [the table of seen calls](../one-table-of-seen-calls.md).** The right answer is a doubt at both ends. Commit ef60efb5 has a mark for that, in a column of the census that earlier releases ignore. It was taken out again before any test had run on it.

**Since [asking or doubting](../ask-or-doubt.md).** Both ways have the doubt `DIRECTION` (`Assembly.DatagramsBetweenTwoListedUdpPortsHaveNoDirection`).
