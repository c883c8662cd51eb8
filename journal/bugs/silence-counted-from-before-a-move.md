# A day of silence counts records from before the caller moved

State: fixed

**Found by** a reading of the code, and shown in a unit test. It was not tried on real processes.

**How it showed.** A service moves to a host that has a day of records, and that host's agent dies. A day later the service's true edges are removed, with no record at all from that day.

**Cause.** The review asked whether each host had a day of complete spans *ever*.

**Fix.** `Stays` keeps each host's count of spans from when a service came there, in the saved state. States of earlier formats lack it, so no edge goes by silence in the first day after an upgrade.

**Test.** `Removing.RecordsFromBeforeTheCallerCameToItsHostDoNotCount`.
