# After a restore, records counted as read while both their holders were out

State: fixed

**Found by** an independent tester of the servers under faults (a model). One collector was down and another had lost its disk. `flows query` refused, but `perimeter` wrote rules that cut ten of ten recent clients.

**Cause.** The question whether a listing may lack batches was answered in two places. The queries counted collectors that are catching up, and the detectors did not.

**Fix.** Both call `MayLackBatches`, and a `Listing` may lack batches until shown otherwise. A partly seen minute is listed again when a missed collector answers, and again when it has caught up.

At first tests waited for such collectors too. But a restarted collector can't catch up while a peer is down, so one lost machine could have stopped experiments. A missed test costs only power, so they go on.

**Tests.** `Machines.AListingMayLackBatchesWhileOneIsDownAndAnotherCatchesUp` and `Detecting.APastStaysUnreadWhileOneCollectorIsDownAndAnotherRefills`.
