# `no-wait` though an instance that can't be followed waits in every request

State: fixed

**Found by** a tester (a model).

**How it showed.** One instance of `web` forgot its calls to `store`. The other awaited them, and its agent had `sensor: requests`. The pair was `no-wait` with a bound of 2%, while 17 to 19% of the requests waited.

**Cause.** Only followed processes are sampled, and nothing checked that each instance could be followed. The second host counted as watched, so no path was suspected.

**Fix.** The map lists none of a service's calls as ignored while one of its hosts reports with another sensor than the default. Traces of waits stay, since one instance is enough to show those.

**Cost.** Such a service gets no `no-wait`, even if that instance is idle or waits for nothing. The pair's obstacle doesn't name the host. The rule goes by the sensor, so it doesn't cover a host that has the default one and still fails to follow the instance.

**Test.** `AskedAgain.NoCallIsIgnoredWhileAHostOfTheCallerFollowsNoThreads`.
