# One false wait in a simulated hour

State: partly fixed

**Found by** the measurements for 0.3.0: `generate --services 400 --hosts 150 --rate 200000 --seed 9403`, simulated with `--seed 9403`, after 2,430 s.

**Traced** by building fc968f7, which repeats it to the second. It had been put down to a shared process, and that was wrong: the caller has an owner to itself, and the simulator has no locks.
It makes a call that it doesn't wait for, with two turns of handshake, about 0.5 ms before it answers. One prompt test gave all the evidence: 13.3 nats from 380 marks, in a walk of 40 minutes that fell back three times.

**Cause: probably chance, but not shown.** Trials that scored "held" had 192 marks, for 189 expected. Those that scored "not held" had 188, for 243. A real shift would have raised the first count. A filter that sees the coin could lower the second,
and that test left out replies with a sequel. But six copies of the scene, with up to all calls on new connections, gave no false claim in four hours on that build or on 0.3.0. Nor did the mesh with another seed.
The threshold allows about one such claim in 100,000.

**What changed.** That test no longer exists. Prompt waits are [counted in the hold's window](waits-that-only-queue.md), with no filter for sequels. RERUN

**Test.** None of its own, since no cause was found to repeat.
