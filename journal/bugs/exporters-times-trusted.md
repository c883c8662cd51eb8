# Exporters' times were trusted too much
State: fixed

**Found by** an independent tester of the inputs (a model), one case from a real Juniper MX80 capture.

**How it showed.** A NetFlow v5 header with `unix_nsecs` at 0 put 483 of 483 starts up to 993 ms off, stored as finely timed. A clock 1.8 s behind gave complete spans, though the guide asks for 1 s.

**Cause.** A v5 start is the header's time less a difference of uptimes, and the tick meter sees only the gaps, which stay fine. The clock check used the 3 s margin that is meant for records.

**Fix.** A v5 start is fine only once its domain has given a fraction of a second, and while the header's time less its uptime stays within 2 ms of the last message's. That also catches a fraction in the wrong unit.
We first thought of distrusting each header with a fraction of 0, but a true millisecond clock has that once in 1,000 messages, and one coarse record leaves a whole span untimed.
A header's time in whole seconds stands for that whole second, and must come within 1 s of the collector's. A clock 1.8 s behind gave 0 complete spans of 8.

**Tests.** `Decoding.AV5StartIsFineOnlyIfItsHeadersTimeKeepsStepWithItsUptime`, `Assembly.AClockThatIsOverASecondOffSpoilsSpans`.

**Cost.** A message that takes over a second to arrive may count as `clock differs`; the margin was 2 s.
