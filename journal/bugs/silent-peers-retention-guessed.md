# Restarted collectors took their own short retention for the site's

State: fixed

**Found by** an independent tester of the operator's tools (a model). Two of four collectors keep records for a day, and two for a minute. With the first two down, the others were restarted, and deleted 1,506 of 2,357
acknowledged records as expired.

**Cause.** Peers' retentions were kept only in memory, and a peer that had not been heard since the start was given the longest of those that had.

**Fix.** Each collector saves what its peers last said. A peer that it has never heard from counts as keeping records for any time.

**Test.** `SiteRetention.SilentPeersDoNotShortenItAfterARestart`.

**Cost.** A new disk that has never heard from two of the site's machines lets nothing expire until one of them answers or is removed.
