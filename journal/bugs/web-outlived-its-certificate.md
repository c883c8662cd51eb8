# `ripplemap web` stopped answering once its certificate had expired

State: fixed

**Found by** a tester of the operator's tools (a model), by reading.

**How it showed.** With short-lived certificates, it could make no new connection to a controller.

**Cause.** A command renews and reads its certificate only as it starts.

**Fix.** `web` renews it while it runs, and each new connection reads the files.

**Test.** The end of `JoiningTest.test_every_role_outlives_its_first_certificate_without_a_restart`.
