# The fault test counted a call between a host's own containers twice

State: fixed

**Found by** `ripplemesh faults --seconds 1 --seed 4 --isolate containers --drills pause`. It did the same with 0.5.0.

**How it showed.** Nearly every span of the two hosts whose containers call each other was "sealed whole, but lacks" about 120 connections, and had none too many.

**Cause.** The checker was wrong. An agent gives such a call one local record, under the addresses that the caller dialed. The checker also expected one for the masqueraded SYN at the callee's interface.

**Fix.** It counts the SYN only as the caller sent it. The same run then matched all 65,397 connections, with none missing and none too many.

A second reader (a model) agreed, and found that a lost or doubled record would still be noticed.
