# A lone survivor judged one span of a lost peer's flows

State: fixed

**Found by** an independent tester (a model), in a site of two collectors.

**How it showed.** After the collector that took exports was lost, `flows query` gave 9 of 100 flows that had been stored twice, and noted nothing missing. The rest appeared when a second machine came back.

**Cause.** To bound its memory, the finisher waited after each span until its pieces had two copies, which a lone machine never has.

**Fix.** Between spans it waits only if 128 MiB of pieces lack a second copy, which is some 40 million records. It still waits for two copies before it notes that the run is finished.

**Test.** `Keeping.ALoneSurvivorJudgesAllSpansBeforeItWaitsForASecondCopy`.
