# A dependency through an unlisted proxy was no suspect

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** A site waited for a database through a local pooler that the catalog lacked. The rule against that was kept.

**Cause.** Nothing joined a call to an unlisted port with the calls of the program behind it. `check` also ignored suspects.

**Fix.** Whatever a machine takes at an unlisted port, any program there that is no service may pass on, through any number of machines. A suspect puts a rule in doubt.

**What failed.** We considered joining every outside server to every outside client. Each caller of a resolver would then be a suspect of each entry point. So an unlisted gateway with two addresses is still not followed.

**Cost.** The map didn't say which program has the port, so [some suspects were innocent](idle-socket-made-suspects.md).

**Test.** `Rules.FollowRelaysThatTheCatalogLacks`.
