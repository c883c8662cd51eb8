# The test of a detector that is cut off had a race

State: fixed

**Found by** a full test run, under ThreadSanitizer.

**How it showed.** `Term.PausesASiteThatItsDetectorCannotReadUntilAnotherTakesOver` waited two minutes for the second detector to get the host.

**Cause,** by reading. The test moved its clock past the detectors' timeout in one step. If the leader looked before the next call, it forgot the first detector as silent. That one's outage then began again, on a clock that no longer moved. A real clock would have ended it.

**Fix.** The test moves the clock in two halves, and the detector calls between them. It asserts the same.
