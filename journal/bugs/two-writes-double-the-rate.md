# A request whose body follows its header counts twice

State: open

**Found by** an independent tester of the inputs (a model).

**How it showed.** A POST on a kept connection, whose two writes were over 300 µs apart, had twice its rate in `health`, the map and the blast radius. So did one with `Expect: 100-continue`.

**Cause.** A request starts after 0.3 ms of silence, or once its sender has heard from the other end.

**Fix.** None has been tried.

**Test.** None.
