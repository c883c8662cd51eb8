# An `init --remove` that was refused still set the node's folder aside

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model), by reading.

**How it showed.** With a wrong `--move`, the command failed, and the node was left in the description with no folder. The next `init` would make it anew with default settings.

**Cause.** Folders were set aside, and keys discarded for `--new-key`, before the last checks of the description.

**Fix.** Both happen after the checks, under the folder's lock.

**Test.** `ClusterFolder.IsNotPreparedForADescriptionThatIsRefused`.
