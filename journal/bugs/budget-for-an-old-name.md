# A budget for a renamed service's old name was confirmed, and spared nothing

State: fixed

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** On real processes: `budget old 1%`, a rename to `new`, then `budget old exempt`. The command said "at most 0% of its requests are held", and `new` stayed at 1%.

**Cause.** A name that the catalog no longer lists was accepted if it still had a budget, so that `full` could remove that. Any other share was accepted too. We first guessed that every retired name was accepted, but one without a budget was already refused.

**Fix.** Such a name takes only `full`, and the refusal says to give the present name. The budget is not passed on, since the settings forget who took a place once it is taken.

**Test.** `Change.ARetiredNameCanOnlyGiveUpItsBudget`.

**Cost.** A retired service's budget can't be lowered before it is listed again. Pause first, as for a new service.
