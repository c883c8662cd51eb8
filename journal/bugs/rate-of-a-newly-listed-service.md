# A renamed or newly listed service had too low a rate

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every request of front called a service that was renamed. The new edge had 0.03 calls a request, and 0.82 after 11 minutes.

**Cause.** A flow's count was averaged over its host's last 15 minutes, though nothing could be counted for a service before it was listed.

**Fix.** The average begins when the later of the flow's two services was listed. Beginning at the flow's first call instead would make every rare call look busy.

**Test.** `Clients.OfARenamedServiceHaveTheirWholeRateAtOnce`.

**Cost.** One more number for each flow in the saved state. If a shard restarts between the change of the catalog and a flow's first call, that flow's rate starts low as before.
