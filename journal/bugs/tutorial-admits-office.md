# The tutorial's perimeter admitted the office

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** At a reader's pace, the last command printed `in stock` and not `refused`.

**Cause.** The tutorial had the office call `stock` first, which made it a known client. Its test outran the map.

**Fix.** The tutorial says why not to make that call, and its test waits before it writes the rules.

**Cost.** 20 s in that test.

**Test.** `ManualTest.test_the_tutorial_ends_with_a_measured_blast_radius_and_a_perimeter_in_force`.
