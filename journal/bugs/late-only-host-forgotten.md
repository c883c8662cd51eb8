# A restart could take the calls of a host with only late records off the map

State: fixed

**Found** by reading, and shown on the mapper alone.

**How it showed.** A host's only report was a late one. Its calls were listed until the mapper was restored from its saved state.
Two tries on real processes, with an agent that stopped 1 and 10 minutes before the map began, lost nothing at a controller's restart. We didn't find out why. A detector may have sent the records again.

**Cause.** A host's calls are listed for a day after it was last heard. That time wasn't saved, but worked out from the last report that came in turn.

**Fix.** It is saved.

**Test.** `Clients.WhoseOnlyReportWasLateOutlastARestart`.

**Cost.** One more field for each host in the saved state.
