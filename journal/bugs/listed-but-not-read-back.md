# Acknowledged batches were listed, but not read back

State: fixed

**Found by** `ripplemesh bench ingest --hosts 1000 --fault kill`, twice, on an overloaded machine. A batch was listed on two collectors and neither returned it.

**Cause.** A read had 2 s. A logged run showed 57 reads miss that, until both holders of one batch did. The same words were used for a slow holder and a lost copy, so the first failure could not be traced at all.

We read the path for any other way to list a batch and not return it. There are three: its bytes fail their checksum, which raises `ripplemap_collector_damage_total` and has peers copy it again; it expires in between; or the collector has no descriptor left.
A batch is listed only once synced, and a kill of another process touches none of these. So we take it for lateness and not loss, though the failed runs' data is gone and can't prove it.

**Fix.** A second pass already waits 20 s, but had no test. The error says what each holder answered: a deadline, a refusal, or that its copy is damaged or gone.

The same mistake showed once more while we ran other cases at a load of over 100: `flows query` called two running collectors out of reach, presumably for missing its 1 s. It asks again, for 10 s, before it refuses.

**Tests.** `SlowPeer.IsReadPatientlyAndOnlyThenSaidToLackABatch`, `Overload.AQueryWaitsLongerBeforeItGivesUpOnTwoMachines`.

**Cost.** A query takes 10 s longer while two machines are silent. A read of a batch whose holders are both frozen takes 44 s to fail.
