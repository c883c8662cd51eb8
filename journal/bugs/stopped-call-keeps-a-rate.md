# A call that has stopped keeps a rate through changes of leader

State: open

**Found by** [the outside check](../outside-check-of-0.6.0.md), in one of three whole runs, at about 0efee140 with the seed 603.

**What happened.** A call ran at 200 a second for 20 s, and then stopped. Over the next five minutes the controllers were killed or emptied several times.
Its range began at 6.4 after two minutes, at 1.7 after four, and at 1 after five, with 0 between those. The last is wrong for any window of three minutes and any lag of two. Its upper end was still 47.
That was 5 of the run's 84,387 readings. The manual allows one miss in a thousand, so the check passes with it, but this miss is no sampling error.

**Likely cause,** from reading the code only. `Rate::Store` keeps an average and not the beats from which a change is found. So each new leader starts from an average that still has the old calls, and must see the stop again.

**Tried.** Nothing yet.

**Test.** None. The outside check prints each range that misses.
