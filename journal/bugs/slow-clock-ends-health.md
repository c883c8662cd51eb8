# One host's slow clock makes `health` give `?`

State: open

**Found by** an independent tester of the changes to health (a model).

**How it showed.** One of a caller's two hosts had a clock that was 70 s slow. Every answer over a minute was `?`, where 0.4.0 gives the true rate.

**Cause.** [Giving each period its own time](health-added-up-different-times.md) brought it in. The tester blamed the limit of 90 s on an agent's lateness.

**What failed.** That limit now allows for the host's usual lateness, and its unit test passes. But the tester's case still gave `?` in 17 and then 30 of 30 answers, so there is another cause, which was not traced.

**Test.** None yet for what is left.
