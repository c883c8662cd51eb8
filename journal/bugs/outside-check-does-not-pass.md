# No full run of the outside check has passed on the last fixes

State: open

**Found by** the outside check, on f758b769, with 50 faults at `--scale 0.1` and the seed 392057. The machine was also building and running other clusters.

**What held.** Acknowledged records, versions, settings, pauses, claims, gains and `health` had no breach. The most that was held in a clock minute was 1.78%, and pulses ran throughout.

**What the machine caused.** It ran out of process IDs for a minute. Six nodes then ended with "Resource temporarily unavailable", and the check blamed one agent and one collector for the records that they had not yet stored.

**What is not explained.** Each was seen once. None was traced, and no fix was tried.

- `status` counted one hold over 5 ms, and none at the end. Its site had been lost for good and an old backup restored in between, so the count probably went with that site's collectors.
- A caller saw one hold over 5 ms that its agent neither counted nor rested for. Every core was compiling at the time.
- A joined host's call was listed under its callee's name, and also once with only the callee's address and a count of 0. Such earlier calls should take the adopted name. Two causes that give this were since [found and mended](earlier-calls-keep-old-names.md), though the run itself was not repeated.

**Test.** Only `tests/outside/check.py` shows these.
