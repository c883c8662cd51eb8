# `health` added up different times, and called them now

State: fixed

**Found by** three independent testers, of the core, the connectors and Kubernetes (models).

**How it showed.** After a pod had moved to another node, its 40 calls a second read as 81.7. When an agent came back from two minutes away, `health` gave the refusals from before that as "now", and hid new ones. With an exporter's delay of 330 s there were no figures at all. After a controller's crash, Prometheus counted 300 calls twice.

**Cause.** A period had no time of its own. It was a host's next six complete spans, however far apart, dated by the last of them. The book added each host's latest, whenever that was, and had one limit on lateness for agents and exporters.

**Fix.** All hosts' periods end on the half minute, and an edge's now is the last period that all of its hosts have reported. A period is current for 90 s. A period that ended before the book was opened is in no counter.

**What failed.** An independent tester of the change (a model) got `?` for good from a host whose clock was 70 s slow. The 90 s now begin after the host's usual lateness, which the mapper knows. [That was not enough](slow-clock-ends-health.md).

**Cost.** The book keeps ten minutes of each host's periods. A host that has under half of a period makes its edges `?`. Counters leave out what is read late after a failover.

**Test.** `HealthMeter.SpansBeforeAnOutageKeepTheirOwnTime`, and `ACallerThatMovesToAnotherHostCountsOnce`, `ALatePeriodIsOfNowOnlyIfItsHostIsUsuallyThatLate` and `APeriodThatIsReadAgainAfterAFailoverIsInNoCounterTwice` of `HealthBookTest`.
