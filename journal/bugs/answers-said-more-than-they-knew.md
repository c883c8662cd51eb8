# Six answers said more than they knew

State: fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After records stopped, `health` gave old rates as those of now for 90 s | Every host got the allowance of an exporter, which reports in bursts | An agent's windows come every 10 s, so its rates end 30 s after the last. The day's sums keep the longer allowance | `HealthBookTest.ARateEndsSoonAfterAnAgentsRecordsButOutlastsAnExportersPause` |
| During a pause, a pair with no open test was "being tested" | The pause reached the map only as an obstacle of open tests | `why` and `coverage` ask the cluster for its settings | `States.NothingIsBeingTestedDuringAPause`, `ServerTest.NoPairIsBeingTestedDuringAPause` |
| `clients:0` and `members:0` were outside servers | The cluster's own traffic was known by its ports, and etcd now listens on Unix sockets behind its gates | Those two names are its own too | `OwnTraffic.TheSocketsBehindEtcdsGatesAreLeftOut` |
| A padded handler's gain read "1.00 (0.00 to 1.25)", and "gain 1" in the page's picture | A gain on an edge was printed as measured, though it is a count of calls until holds bear it out | An estimate of over twice its lower end has a `~`, and `why` says what it rests on | `Depends.AGainThatIsNotShownIsMarkedAsAGuess` |
| A measured row's path went through a service that doesn't wait, where two share a proxy. An independent tester (a model) found it | A `depends` edge names no path, and the shortest chain of calls stood in | A chain whose services are all shown to wait comes first | `Depends.ItsPathGoesThroughTheServicesThatWaitToo` |
| With 2,000 services, a gain read "up to" a number of 27 digits | Worst cases multiply along long paths and rings | An upper end of over 1,000 is given as none. The map keeps the figure, which `verify` checks | `Depends.AnAbsurdUpperEndIsNoCeiling` |

**The pause** could have gone into the map, as a paused test for each unproved call. Every pause would then draw every service's section again, just when an operator wants less load. So a saved map still shows such a pair as being tested, and so does a cluster whose settings are in doubt.

**The old rates** could have been dropped wherever an edge has no recent window. But an exporter's edges have none for most of each minute, and an edge is also late when it is only 15 s behind another.
