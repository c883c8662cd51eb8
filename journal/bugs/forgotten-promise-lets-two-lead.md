# A disk that forgot its promise let two leaders send plans

State: fixed

**Found by** a review of the manual's limits (a model). The simulation had left that pair of faults out.

**How it showed.** Two generations of etcd serve, each with a leader. The replica between them gets an old disk, and backs both.

**Cause.** Only the promise on its disk kept it from that.

**Fix.** A replica calls a renewal contested for 2 s after it has backed another term, or has started. A leader needs enough uncontested answers to send plans. That rests on no disk.

**Cost.** If a controller restarts while another is away, holds wait 2 s more. A controller of 0.4.0 contests nothing.

**Tests.** `OldDisk.ThatHasForgottenItsPromiseBacksNoTwoLeaders`, which fails with the fix undone. The simulation now mixes both faults too, but without the fix 1,000 schedules did not hit the case.
