# A rule was kept while nobody watched

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** With a host's agent stopped, `check --strict` said "kept" after 3,320 forbidden calls, and `dependencies` denied any call.

**Cause.** A host was unheard only after a day, and that only added a note.

**Fix.** The map lists hosts that have been silent for 90 s. `Gaps` says what could hide a call between two sets of services, and a rule with a gap is in doubt. Answers name the silent hosts.

**What failed.** Silent hosts alone are not enough. An adopted service's instances end ten minutes after its agent does, and it then has no host to be silent. A source that is behind hides calls too.

**Cost.** A rule about a service on a host without records is always in doubt. A gap is forgotten when the host reports again, since otherwise each restart would put rules in doubt for a day.

**Test.** `Rules.AreInDoubtWhileAHostThatCouldBreakThemIsSilent` and the three after it, and `Clients.HostsAreListedAsSilentWithinTwoMinutes`.
