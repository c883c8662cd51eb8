# A silent exporter kept its collector at 503

State: fixed

**Found by** an independent tester of flow exports (a model), by reading.

**How it showed.** While one exporter was silent, sampled or had a wrong clock, its collector's `/healthz` answered 503, also after a restart. The runbook says to stop no collector while another answers 503,
so one router could hold up every change to the site.

**Cause.** The status stood for two things: that the site can spare a machine, and that some input is wrong.

**Fix.** An exporter's problem is listed after `ok`, with status 200. `ripplemap_problem` and its alert show it as before.

**Tests.** `Assembly.ASilentExporterIsNamedButLeavesItsCollectorHealthy`, `MetricsServer.ServesMetricsAndHealth`.

**Cost.** A probe that looks only at the status no longer learns of exporters' problems.
