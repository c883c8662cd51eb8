# Calls to a silent host keep their adopted service's name

State: open

**Found by** a review of the code (a model), by reading.

**How it showed.** If another program takes a port while the host's agent is down, its callers' records name the earlier service, with no mark, for up to ten minutes.

**Cause.** The agents' source vouches for all hosts together. A host's own doubt only stops holds.

**Fix.** Partial. An instance that is gone when its agent returns, or that outlasts the ten minutes, now ends at its last sighting, so later queries give that time no name. What the detectors concluded meanwhile stays.

**Rejected.** These two were weighed and not run. Ending the instances after 45 s would take the name from a dead machine's services just when their callers fail. Doubting the whole service would let one silent host stop the tests of all its instances. It needs gaps for each host, which the rates must then allow for.

**Cost.** Queries no longer name the first ten minutes of a longer silence.

**Test.** `Unheard.AProgramThatWasReplacedEndsAtItsLastSighting`. Expected to fail: `Unheard.KnownIssueCallsKeepTheirNameMeanwhile`.
