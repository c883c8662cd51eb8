# A detector kept every late report while leaders changed often

State: fixed

**Found by** the agent (a model), by reading the code for what never forgets. It was not seen on real processes.

**Cause.** A late report was kept until one leader had gone on saving for 15 minutes after taking it. Each new leader began that time again, so with shorter terms no report was ever dropped. A detector whose hosts were all silent also kept every sweep.

**Fix.** A leader saves reports in order. So one is saved once some host's saved position passes what the leader had received of that host when it took the report. It is dropped then, if 15 minutes have passed since any leader first took it. A sweep goes after those 15 minutes in any case, since its loss only makes the next detector look further back.

**Tests.** `LateReports.DoNotPileUpWhileLeadersChangeOften` and `SweepsDoNotPileUpWhileNothingIsSaved`. Each kept all 180 of its reports before the fix.

**Cost.** One position for each host, while a report is unsaved.
