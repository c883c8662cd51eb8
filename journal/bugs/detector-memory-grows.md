# A busy detector's memory grew for its first hour

State: open

**Found** in a long run: 8.4 MiB grew to 14.7 in 55 minutes, and had not levelled off.

**Cause.** We found no leak. We traced every allocation of two detectors for 24 minutes, on `generate --services 40 --hosts 12 --rate 600 --seed 5`. Their live heaps reached 12.2 MiB by minute 10, and then stayed between 11.8 and 12.5 MiB.
Nearly all the growth was scratch space that each thread gets when it first analyses a span: 256 KiB in `WhenAsked` and 40 KiB in `RippleBelief::Add`. The pool has a fixed number of threads, and a quiet detector takes long to use them all.
That bounds it at 0.3 MiB for each thread, so nothing was changed.

**Still open.** In an untraced run of the same mesh, the six detectors' resident memory rose by 1.5 MiB a minute at first, and still by 0.15 to 0.2 MiB a minute from minute 11 to minute 21.
With a level heap, that is probably the allocator's room for each thread. We did not try fewer arenas, and no run was long enough to show it level. No test shows it, since it takes an hour.
