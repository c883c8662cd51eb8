# A restart took the calls of a host with only late records off the map

State: fixed

**Found** by reading.

**How it showed.** A host's agent stopped before the map was begun, so all of its records were read late. Its calls were listed until the controller restarted.

**Cause.** A host's calls are listed for a day after it was last heard. That time wasn't saved, but worked out from the last report that came in turn.

**Fix.** It is saved.

**Test.** `Clients.WhoseOnlyReportWasLateOutlastARestart`.

**Cost.** One more field for each host in the saved state.
