# The page left out what the commands say

State: fixed

**Found by** an independent tester (a model), in Chromium.

| fault | cause | fix |
| --- | --- | --- |
| Strict rules gave no warning of the channels that they cut | The page never read `blocked_count` | It says so above the rules |
| A service's page lacked the gaps of its dependencies | It showed the gaps of two of its three answers | It shows all three |
| A paused cluster showed holds, "as of" now | The leader passed on an average from before the pause | A service that is paused or exempt has none |
| A confirmed dependency had a flat plot, or one of a single slot | The plot is of pulses, which don't prove it | Under five slots of a kind it says so, and a plot gives its counts |
| Allow and Deny erased the form | They built on the address, and not on the form | They build on the form |
| A time that wasn't understood took the form away | The view had no way to fail | The form stays |

**Tests.** `tests/operator/page_test.py`, and `tests/stack/page_scene.py` for the pause.
