# A slow `flows query` failed when its oldest minute expired

State: fixed

**Found** by reading, and repeated on real processes with a retention of a minute and a reader that paused.

**How it showed.** The query stopped with "its copy is damaged or gone", though nothing was lost. By reading, a minute that expired before it was listed was left out with no note, unless it was the first.

**Cause.** The query asked once, at its start, how far records had expired.

**Fix.** It asks with each listing, and after a read that fails. It goes on past what has expired, and notes that once at the end, as if it had started later. Any other failed read is still an error.

**Test.** `Restoring.AQueryGoesOnPastWhatExpiresWhileItRunsAndSaysSo`.

**Cost.** One more listing after a failed read.
