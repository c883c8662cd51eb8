# A failed formula was taken for a command

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `catalog check` accepted `#N/A` as a command, and `#REF!` as a label.

**Cause.** Only the service, host and site were checked.

**Fix.** Programs and labels are checked too. Remarks and skipped columns are not.

**Cost.** A sheet with a failed label must be mended before it is applied again.

**Test.** `CatalogFile.AFailedFormulaIsNoProgramAndNoLabel`.
