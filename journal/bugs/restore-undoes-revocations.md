# A restore after a loss of the servers makes revoked keys good again

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** A revoked key lifted an exemption, though a detector and an agent had the list on their disks.

**Cause.** The list flowed only from controllers to nodes.

**Fix.** It flows both ways. Controllers sign it, and put back into the settings whatever those lack.

**What failed.** Simply believing a node's list would let any agent's key revoke the operator and every controller for good, hence the signatures.

**Cost.** One more small call with each check-in.

**Test.** The scene `lost_disks`, and the `Signed` tests.
