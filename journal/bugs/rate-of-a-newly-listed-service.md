# A renamed or newly listed service had too low a rate

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every request of front called a service that was renamed. The new edge had 0.03 calls a request, and 0.82 after 11 minutes.

**Cause.** A flow's count was averaged over its host's last 15 minutes, though nothing could be counted for a service before it was listed.

**Fix.** The average begins when the later of the flow's two services was listed. Beginning at the flow's first call instead would make every rare call look busy.

At first the time of listing was only in memory, so a restart or takeover before a flow's first report lost it. Another independent tester (a model) found that, and the case was rebuilt from the finder's summary.
On real processes the edge had 0.024 calls a request, and 0.25 a minute later. The times are now saved, and the same steps give 0.93 and 0.99.

**Tests.** `Clients.OfARenamedServiceHaveTheirWholeRateAtOnce` and `OfARenamedServiceHaveTheirWholeRateThoughTheMapperRestartsFirst`.

**Cost.** One more number for each flow in the saved state, and about 12 bytes for each catalog that added a service.
