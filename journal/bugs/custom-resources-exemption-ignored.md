# An exemption on a custom resource was ignored

State: fixed

**Found by** the authors, as a stated limit.

**How it showed.** An Argo Rollout could be annotated as exempt, and its pods were held.

**Cause.** The watch can't read custom resources, and took that for the absence of a limit.

**Fix.** What a custom resource controls is only watched, until it has a budget of its own.

**Rejected.** Reading any owner needs the right to read every kind, which includes Secrets.

**Cost.** Such workloads need one annotation or command before they are tested.

**Test.** `EstateTest.WhatACustomResourceOwnsIsOnlyWatchedUntilItHasABudgetOfItsOwn`.
