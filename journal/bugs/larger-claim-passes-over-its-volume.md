# An install with larger volumes started empty beside the old ones

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** After an uninstall and the namespace's deletion, an install with a larger `servers.storageSize` succeeded on new, empty volumes. Records and exemptions were left behind, and nothing said so.

**Cause.** The hook offered each old volume to its claim, and took that for done. Kubernetes passes over a volume that is smaller than the claim.

**Fix.** The hook is told the size, and refuses beforehand. Kubernetes has other reasons to pass one over, so an install also fails afterwards if an offered volume is free while its claim has another, and so does every later upgrade. In that second case the servers have already started empty, and run until the operator uninstalls.

**Cost.** Volumes can't be enlarged by installing again. Their claims must be.

**Tests.** `HooksTest.AnInstallWhoseClaimsWouldPassOverThemIsRefused` and `AnInstallWhoseClaimHasPassedOneOverFailsAndSoDoesTheNextUpgrade`.
