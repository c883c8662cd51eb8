# A second reading of the tests that changed with pairs' states and the timers' rule

A model that wrote none of the code read the changed and deleted tests from 581792f2 to 9a777e92. It built and ran nothing.

## Weaker, and restored

- **`witnesses_test.py` had been eased after it failed** on a machine that lost 30% of its CPU. The linker's own view of the timers shrank the denominator, so one release among 150 calls could score 1. The raw floors are back beside the new ones.
  gunicorn's earlier call keeps 0.3 in place of 0.6, since the timers' rule refuses half of those on purpose.
- **`thread_links_test.cc`** dropped the rows that a timer spoils, without bound. It now demands that 85% remain.
- **`WithOneCopyAPauseActsButNoSettingIsConfirmed`** would have passed if the refused exemption had been stored. It reads as a command does again.
- **The fault checker** judged all of a batch's copies at the time of the last reading, when it asked whether they might have been thinned. Each reading now has its own time, and any copy that was thinned too soon is a breach.
- **The governor's test** didn't check that the share recovers, and **the linker's** had lost the case of a later call that absorbs a delay.

## Still weaker

- `depends_scene.py` proves one of its pairs only through `ripplemap test`.
- No unit test has the obstacle of a consumer, where `draw_map_test.cc` had the older reason.
- `page_test.py` and `dependencies_test.cc` no longer compare gains, which the brief answers leave out.
- [The allocator](allocator.md) has no test of the memory that it keeps.

After that reading, the fixture `OneEmptyAndOneAway` failed twice by wiping a controller before most collectors knew the first version, so that the new leader rightly refused. It now waits for them. Nobody else has read that change.

The reader also found that [a fix for tunnels](bugs/a-tunnel-spares-every-service.md) let a request be held twice, and that agents would have waited for the allocator's lock. Both were mended.
