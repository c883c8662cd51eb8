# A rule is kept though its service's host ignores an interface

State: open

**Found by** an independent tester of the new rules for claims and answers (a model).

**How it showed.** A service made 500 calls to an outside server through an interface in `agent.ignored_interfaces`. A rule against such calls was kept, and neither `check` nor `coverage` named a gap.

**Cause.** Only the agent knows of the setting. Its records don't carry it, so the map is the same as that of a host that is wholly watched.

**Weighed, and not built.** The agent already counts the packets on ignored interfaces. A flag could take the same way as `sees_unix`, through the records, the summary and the map, to `Gaps::FindUnwatched`. That changes stored formats.
Marking the host's records as incomplete needs no new field, but would also fall on hosts that only ignore the interface beneath a tunnel, and miss nothing.

**Test.** `KnownIssueOfRules.AnIgnoredInterfaceIsNoGap`. It starts from the map, so a fix must also give that map the new field.
