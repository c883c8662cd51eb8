# After a catalog change, one crash made a site's collectors crash again and again

State: fixed

**Found by** a tester (a model), with real processes.

**How it showed.** The catalog had changed between 26 minutes and a day before. The collector that took exports was killed once, and then died of SIGSEGV at each of 55 starts. Its peers died too, each time that they tried to finish its run.

**Cause.** A finisher follows each of the day's catalogs. `Eras::Begin` freed an era that had ended over 26 minutes before, and `OpenSpans::Follow` then compared the new placement with the freed one. A live run never did that, since its previous era had only just ended. The header stated the lifetime, and nothing enforced it.

**Fix.** The eras and the open spans share each placement's ownership. For the kind: rows that can't be read are counted as `damaged log` and passed over, where they had failed the whole run at every try. Any exception in one ended run becomes the node's problem, and holds up no other run.

**Test.** `Keeping.ARunIsFinishedLongAfterItsCatalogChanged`, under ASan, and `Crashing.RowsThatCannotBeReadAreCountedAndHoldUpNoOthers`. `tests/exports/kills_test.py` runs real processes, also under ASan.
