# A member of etcd joined twice, and etcd lost its quorum

State: fixed

**Found by** the full test run, in which `EtcdMembers.AMemberThatMovesGivesUpItsFormerSeat` lost its key.

**Cause.** A new member saw that another's etcd served before that member's supervisor had answered. It took the unknown generation for generation 0, and joined. When it then heard of generation 1, it left and joined again, 150 ms after it had begun to serve. The test stopped another member at that moment, so etcd was founded anew.

**Fix.** A member waits for the supervisor's answer for as long as an election may take. `Steering.WaitsAWhileToHearWhichGenerationItJoins` tests it.

**Cost and limit.** Beside a supervisor that stays silent, a member joins that much later, and still joins again once it hears.

**Wrong guess.** Rare failures of `EachThatRestartsTakesANewSeatWhileTheOthersServeOn` were put down to a stalled machine. This may be their cause too, which was not shown.
