# Asking pmacct for finer times left its flows with none

State: fixed

**Found by** a reviewer (a model), by reading pmacct's source.

**How it showed.** With `nfprobe_tstamp_usec`, `flows decode` gave no start or end for pmacctd 1.7.7's records, in NetFlow v9 and in IPFIX. So they could time no hold.

**Cause.** pmacct sends the elements 154 and 155 in 16 bytes, as seconds and then microseconds. The standard has 8, and longer numbers were skipped.

**Fix.** Those two elements are read in that form if they have 16 bytes.

**Test.** `Makers.PmacctsFinerTimesAreSecondsAndMicroseconds`, with the times of a real record.
