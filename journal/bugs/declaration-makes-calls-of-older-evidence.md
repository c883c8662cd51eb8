# Declaring a host dedicated turns its former neighbour's calls into a false `calls`

State: fixed

**Found by** a tester (a model), twice on real processes.

**How it showed.** `front` drove `store` through its neighbour `helper`. Once `helper` had moved and the host was declared dedicated, the map said `front calls store`, on the old experiment.

**Cause.** The mapper asked whether the hosts were dedicated now, and not whether they were while the evidence was gathered.

**Fix.** It keeps the time of each declaration, and tests an earlier `drives` again. [The rules](../what-a-dedication-must-know.md) have the costs. Edges that an earlier release made on these grounds are stale until they are proved again. Retiring a host of the evidence no longer withdraws a true edge.

**Tests.** `Dedication.ATestThatBeganBeforeTheDeclarationMakesNoCall`, `DeclaredCall.IsStaleUntilItIsProvedAgainIfAnEarlierReleaseMadeIt` and `DeclaredCall.StaysIfTheServiceLeavesAHostOfItsEvidence`. `Dedication.CallsStandOnlyWhileTheDeclarationDoes` demanded the bug, so it now demands the retest, under a longer name.
