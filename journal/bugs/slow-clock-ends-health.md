# One host's slow clock made `health` give `?`

State: fixed

**Found by** an independent tester of the changes to health (a model).

**How it showed.** One of a caller's two hosts had a clock that was 70 s slow. Every answer over a minute was `?`, where 0.4.0 gives the true rate.

**Cause.** There were two. [Giving each period its own time](health-added-up-different-times.md) set a limit of 90 s on an agent's lateness, whatever its clock.
And a detector took a host that was over a minute behind for silent as soon as one look found no new span. It then looked there only once a minute, found a full minute, looked again at once, and found nothing. So such a host's reports came in bursts for good, and its usual lateness was learned at 5 s a minute.

**Fix.** A detector looks for the next span of each host that it has read in the last 20 s. `health` dates a period as the map dates its rates, which allows for the host's usual lateness. That one rule replaces a limit for agents and another for exporters.

**What failed.** Mending the limit alone left 17 and then 30 of 30 answers unknown. Two runs with libfaketime showed nothing, because an agent dates its spans by a system call. With that call shifted, a clock that went back by 70 s left 22 of the last 29 answers unknown. With the fix it left the first 3.

**Cost.** A clock that goes back still gives `?` while [its spans repeat](clock-set-back-hides-a-host.md), and for up to as long again. So does an exporter whose records suddenly come minutes later.

**Test.** `Detecting.AHostWithASlowClockIsReadSpanBySpanThoughSomeLooksFindNothing` and `HealthBookTest.ALatePeriodIsOfNowOnlyIfItsHostIsUsuallyThatLate`. A first test with an even delay passed without the fix, since none of its looks found nothing.
