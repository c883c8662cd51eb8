# A span that is sealed whole has one connection too many

State: open

**Found by** `Faults.EveryPromiseHoldsInAShortSeededRun`, in one full test run. The run before it passed. After 21 faults, the checker found that one of 35 complete spans lacked no connection, but had one more than the wire. Every other promise was kept.

Nothing has been tried yet. It is not known whether the product or the checker is wrong.
