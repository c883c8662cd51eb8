# `export` drew two hosts' loopback servers as one

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Two services with a helper each seemed to share it.

**Cause.** A node was named by its address and port.

**Fix.** An address or a path that means another server on each host has that host in its name, in `diff` and `check` too.

**Test.** `SuspectsTest.TwoHostsLoopbacksAreTwoServersInAnExport`.
