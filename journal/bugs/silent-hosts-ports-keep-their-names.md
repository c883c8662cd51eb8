# Calls to a silent host kept their adopted service's name

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** If another program took a port while the host's agent was down, its callers' records named the earlier service, with no mark, for up to ten minutes.

**Cause.** The agents' source vouches for all hosts together. A host's own doubt only stopped holds.

**Fix.** A host's doubt now says since when its source has not heard from it. From then on, calls to its instances have the doubt `NAME`, queries mark them `unvouched`, and a channel that leads only there is not tested. An instance that is gone when the agent returns ends at its last sighting. The same goes for a node whose kubelet is silent.

**Rejected.** Ending the instances after 45 s would take the name from a dead machine's services just when their callers fail. Doubting the whole service would let one silent host stop the tests of all its instances. We expected to need gaps for each host, but the leases' own ends cover the past.

**Cost.** The silence is noticed after 45 s, and what detectors concluded in those stays. `health` counts such calls as unsure.

**Test.** `Unheard.ItsNameIsInDoubtMeanwhileFromItsLastSightingOn` and `Pods.ACallIsInDoubtOnceItsCalleesHostIsUnheard`. They failed before the fix.
