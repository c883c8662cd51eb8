# An agent's Kubernetes token is shown to other clusters

State: fixed

**Found by** a check of what the code assumes of outside services (a model).

**How it shows.** By reading: whoever ran one watched cluster's API server was sent the tokens of the later clusters' agents.

**Cause.** A controller had each cluster review the token in turn.

**Fix.** With several clusters it first asks each for the pod that the token names, and compares the pod's UID, which it tells to none.

**What failed.** The token's issuer can't choose the cluster, since many clusters have the same default one.

**Cost.** One more request to each cluster for each join.

**Test.** `NodeTokens.OnlyItsOwnClusterSeesAToken`.
