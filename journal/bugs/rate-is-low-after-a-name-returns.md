# A service's rates are near 0 just after it gets its name back

State: open

**Found by** the outside check, once. The catalog called `mid-east` by another name for 30 s. 13 s after it had its name back, `blast-radius mid-east` said that `front-east` had "up to 0.51%, up to 0.5/s" of its requests hit. The truth was 100%, and 110 a second.
The row was marked stale, and the reading was within the two minutes by which a rate may lag. But the calls had never stopped.

**Likely cause,** from reading only. While the name is retired, its calls are counted in other rows, so its own rows count silence.

**Not tried.** `DistrustUnnamed` already leaves out the times in which a leased service had no name. To do that for a listed one, the catalog would have to record when its name came back.
