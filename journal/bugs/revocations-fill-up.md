# Rebuilding every host fills the list of revocations

State: fixed

**Found by** a review of the documented limits (a model).

**How it shows.** After about 1,500 names nothing more could be revoked, not even a leaked operator's key.

**Cause.** The list is part of the settings, which had to fit etcd's default limit on a request four times.

**Fix.** That limit is now 8 MiB, and the list may take 1 MiB. Only the revocation of a further host is ever refused.

**What failed.** Dropping the entries of rebuilt hosts would make their old keys good again.

**Cost.** A long list makes each head and each change of the settings larger.

**Test.** `Door.TenLargeEstatesCanBeRebuiltAndAFullListStillTakesServers`.
