# A damaged `account` passes for a lost disk

State: open

**Found by** the outside check (by a model), in one run.

**How it showed.** A collector restarted with damaged files. It counted 156 exports as `lost disk`, though they were stored, and didn't count the 4 that were sent while it was down.

**Cause,** by reading. An account that can't be read is replaced by one with a new log's number, so the peers report the old log as lost. The streams' last numbers were in the same file.

**Fix.** None has been tried.

**Test.** There is no quick test yet.
