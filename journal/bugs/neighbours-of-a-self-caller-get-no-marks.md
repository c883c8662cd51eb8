# A neighbour's wait for a service that calls itself could never be proved

State: fixed

Tests: `Chains.SoDoesOneBehindAServiceThatHoldsNoReplyToItsNeighbours`, and `web reports` in `tests/stack/depends_scene.py`.

**How it showed.** `ripplemesh replay --links` of a run of the bank had two links with thousands of good rows and no mark. Both led to `accounts`, from the hosts on which it runs. No constant was fitted to that run.
The cause was then repeated in a scene of its own, where nginx passes requests to a Python server that calls itself: 2,177 replies had no trial.

**Cause.** An injector knows a client only by its address. So that one request isn't held twice, it leaves alone all clients on the hosts of a service that calls itself, or that calls an unlisted server there.
The tests of chains took only the service's own calls to be beyond holds. For a neighbour's calls they asked for marks that never came.

**Fix.** A hold on the service's last call is the trial for a local neighbour's step too, as it is over a Unix socket. The argument is the same, since both are on one host and one clock.
The scene then proved both of the neighbour's waits in 31 s.

**What is left.** The neighbour must call the instance on its own host at least now and then, and that instance must make a call that can be held. A gateway on another host that passes a service's calls back to it still gets no marks.
