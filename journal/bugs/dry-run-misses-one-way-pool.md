# A dry run missed a pool of which only one direction was exported

State: fixed

**Found by** an independent tester of the records (a model).

**How it showed.** Strict rules cut three busy pooled connections. The dry run said "blocked 0", and exited with 0.

**Cause.** Open connections with no answer were taken for refused, even where no exporter would have shown an answer. Only new connections could say so.

**Fix.** A count says so too, and is then summed as open. Where the host's exporters do show answers, a connection with none still doesn't count.

**Cost.** Behind such an exporter, a stranger's dropped data counts in a dry run and in `catalog discover`, as its forged handshakes do.

**Tests.** `Assembly.APoolSaysWhetherItsAnswerCouldHaveGoneUnseen` and `AddBatch.APoolCountsIfNoExporterWouldHaveShownItsAnswer`. Both failed before the fix.
