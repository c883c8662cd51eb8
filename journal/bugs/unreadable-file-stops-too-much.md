# One unreadable file stopped a whole restore, or a whole collector

State: fixed

**Found by** an independent retester of storage (a model).

**How it showed.** An unreadable old file in a backup failed the restore. An unreadable `exporters/account` restarted the collector every second, so it served no agent.

**Cause.** Once a failed read was no longer taken for a lost file, it went up to the outermost caller.

**Fix.** A restore names the file and goes on, unless the newest map needs it. Another restore takes it back. A collector serves agents and peers, is unhealthy, and tries its exports again every second.

**Cost.** Exports are not taken meanwhile. They are counted as `collector down`.

**Tests.** `Chain.AnUnreadableFileOfThePastBlocksNoRestore` and `FlowExports.WaitForAnUnreadableAccountWithoutEndingTheCollector`. Both fail with the fix undone.
