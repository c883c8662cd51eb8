# Spans that an outdated template had misread stayed complete
State: fixed

**Found by** the review that listed the known bugs (a model).

**How it showed.** If the datagram that redefined a template was lost, records were misread until the next copy. With a short delay, their spans were sealed as complete by then.

**Cause.** IPFIX doesn't number templates, so the loss may not show, and a seal could not be taken back.

**Fix.** A template that comes back changed over UDP [retracts](late-exported-records.md) all spans since the old one was last sent. NetFlow v9 numbers every message, so there it takes a gap too. Calls that were misread stay listed as seen until they age out.

**Cost.** An honest change of an IPFIX template, without a restart, costs the spans of one resend period and a new proof of its hosts' `depends` edges.

**Test.** `Keeping.SpansThatAnOutdatedTemplateMayHaveMisreadAreRetracted`.
