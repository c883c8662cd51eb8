# The fault test misses connections between a host's own containers

State: open

**Found by** `ripplemesh faults --seconds 1 --seed 4 --isolate containers --drills pause`. It does the same with 0.5.0.

**How it shows.** Nearly every span of the two hosts whose containers call each other is "sealed whole, but lacks" about 120 connections.

**Cause.** Not traced. It is not known whether the agent or the checker is wrong.
