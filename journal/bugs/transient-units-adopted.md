# Each run of a job in a transient unit became a service

State: fixed

**Found by** an independent tester who worked from public bug reports (a model), on real processes.

**How it showed.** Twelve runs left twelve services with random names.

**Cause.** Any `.service` was taken for a lasting name.

**Fix.** The names that systemd makes up for `systemd-run` and for single connections count as no unit.

**Cost.** A job that makes up its own unit names is still adopted for each.

**Test.** `Program.AUnitOfOneRunIsNoLastingName`.
