# After a restore, records counted as read while both their holders were out

State: fixed

**Found by** an independent tester of the servers under faults (a model). One collector was down and another had lost its disk. `flows query` refused, but `perimeter` wrote rules that cut ten of ten recent clients.

**Cause.** The question whether a listing may lack batches was answered in two places. The queries counted collectors that are catching up, and the detectors did not.

**Fix.** Both call `MayLackBatches`, and a `Listing` may lack batches until shown otherwise. A partly seen minute is listed again when a missed collector answers, and again when it has caught up.

**Cost.** With one collector down and another restarted, a host's tests now wait at a missing span, as they do with two down.

**Tests.** `Machines.AListingMayLackBatchesWhileOneIsDownAndAnotherCatchesUp` and `Detecting.APastStaysUnreadWhileOneCollectorIsDownAndAnotherRefills`.
