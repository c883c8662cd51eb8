# After an interrupted restore, nothing said that the last catalog was lost

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** The operator's terminal closed during a restore. The second run found nothing to do, and `status` only said that an operator had paused the experiments. After `resume`, an exempting rule was gone.

**Cause.** Only the first reply told of the loss.

**Fix.** The loss is the pause's reason in the settings, so `status` gives it until someone resumes.

**Test.** `RecoverSettings.TheSettingsThemselvesSayThatTheCatalogWasLost`.
