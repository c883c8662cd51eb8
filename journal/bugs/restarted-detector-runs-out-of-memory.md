# After a service had had many clients, a restarted detector died for memory at every start

State: fixed

**Found by** a tester (a model).

**How it showed.** A DNS server had queries from 4 million addresses in seven minutes, which took the detector 263 MiB. After one restart, with no traffic, it passed 640 MiB again and again.

**Cause.** A new detector reads the last 15 minutes again for who called. It kept those reports for 15 minutes as parsed messages, at 200 bytes a client. Every limit counted reports, whose size traffic decides.

**Fix.** Each of a detector's tables that clients can grow now has a limit in bytes, and none of them drops a client.

| table | limit | beyond it |
| --- | --- | --- |
| Late reports, now kept as bytes | 64 MiB | Saved ones go first. Reading then pauses, even within a minute, until the leader has saved more |
| A host's reports that the leader lacks | 16 MiB | The host's spans wait |
| A host's reports that the leader has, but has not saved | 16 MiB | The oldest goes. A new leader that lacks it has the span analysed again |
| The calls that a host has lately told | 100,000, or 2 MiB | A call that finds no room is told whenever it is seen |

The last table was swept only in a span with no summary. A crowded host sends a summary in every span, so there it was never swept at all.

**Left.** Three of the limits are for each host, so many crowded hosts at once still add up.

**Tests.** `LateReports.LargeOnesMakeItFullUntilTheyAreSaved` and `Sighting.ACrowdIsToldWholeButRememberedOnlyAsFarAsThereIsRoom`.
