# A call that was read again was dated as new

State: fixed

**Found by** an independent tester of the detectors (a model), from reading.

**How it showed.** A new detector reads its hosts' last 15 minutes again, and any minute that a collector has since been refilled with. A call that had stopped then lost its `stale` mark, and its day of silence began again.

**Cause.** A host's flows are dated by its count of complete spans, and every sighting took the present count.

**Fix.** Each flow also keeps the spans in which its last request and its last sign were told of. A late sighting from no later than those is no news. Any other is still dated as new, so an edge can only go late, never early.

**Rejected.** Counting back from the present by the record's age. After an outage that overstates the complete spans in between, and would remove an edge too soon.

**Tests.** `StoppedCall.*`.

**Cost.** Two more numbers for each flow in the saved state. A state without them treats each flow's next sighting as new.

**Left as it is.** A refill makes a detector list each refilled minute again, and read those spans of it that another detector had tested. It can't tell a copy from a batch that was out of reach, and the work is on a thread of its own.
