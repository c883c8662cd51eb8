# An instance that left an exempt service lost the exemption

State: fixed

**Found by** a tester (a model), on real processes, in two ways. A third way was found by reading.

**How it showed.** One of two servers that rules had named `store` was named `sessions`, and got 20 holds. A container that the upgrade from 0.5.0 parted from a unit on another host was no longer exempt. And a limit that was inherited on a retired host ended at the next renaming.

**Cause.** A service's limit is the strictest of all its hosts', but inheritance looked at one host's rows. On that host it also waited for the whole old row to stop, though programs with no unit share a row. The fallback for twins was off, since it read `allow` from one rule and the port from another.

**Fix.** A program that leaves a service stores the names on which that service's limit rests just then, and an exemption of those counts on any host. It has left if its own lease had another name, or if it has a port that the old row's running programs have given up. One rule must both allow a twin and name it. Listing an instance in the file asks for an heir by the whole service's limit.

**Rejected.** Following former names through the whole table at every step. An exemption that production got today would then reach an instance that was split off a month ago.

**Cost.** An instance that is split off in order to be held needs `ripplemap budget NAME full` once. That command [now lifts what was inherited before it](budget-full-left-an-exemption.md).

**Test.** `Estate.NoExemptionOrWatchIsEverLost` runs 40 seeded histories beside a model. Also `Renamed.OneOfTwoServersOfAProgramKeepsTheirExemption`, `Renamed.AnInstanceKeepsTheExemptionOfAnotherHostsUntilItGetsABudget` and `Renamed.ALimitThatWasInheritedOnARetiredHostOutlastsTheNextName`.
