# A collector's crash makes a punctual exporter look slow

State: fixed

**Found by** an independent tester (a model).

**How it showed.** An IPFIX exporter with `delay_seconds: 10` sent 250 records a second, none over 8 s old, while its collector was killed and restarted 7 times. In each of three runs the collector logged
"an exporter is slower than its delay_seconds", and raised the delay to 12 or 13 s. A run without kills logged no such line. The warning sends the operator to an exporter that is not at fault.
No record that reached a live collector was lost or printed twice, in the one run that waited for the last spans.

**Cause.** The span in which a collector starts is never open, so its records missed their seal. The delay then grew to their age plus 5 s, even if that age was within the delay.

**Test.** `Keeping.APunctualExportersDelayStaysAfterACrash`.

**Fix.** Only a record that is older than the delay makes it grow.
