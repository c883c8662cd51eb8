# `init` never renewed the authorities

State: fixed

**Found** by an independent tester of the operator's tools (a model), with a folder made 3,620 days earlier. Nodes warned, `init` said that all was up
to date, and 45 days later every command failed.

**Cause.** An authority was made only if its file was missing, and only the nodes' own certificates were checked for age.

**Fix.** An authority that is due signs itself again with the same key and name. Old and new nodes then trust each other, so they can be restarted one
at a time. A new key would have paused experiments until the last agent had it.

**Test.** `ClusterFolder.RenewsAnAuthoritySoThatOldAndNewNodesTrustEachOther`.
