# blog-httpd and blog-pgsql became one service

State: fixed

**Found by** an independent tester who worked from public bug reports (a model), on real processes.

**How it showed.** The map had one service, `blog`, which called itself.

**Cause.** Any five consonants passed for what Kubernetes adds to a pod's name.

**Fix.** That is cut only if the cgroup shows a pod, or if the name also has a Deployment's hash.

**Cost.** Such containers get new names on an upgrade.

**Test.** `Program.OnlyAPodLosesTheEndOfItsName`.
