# With joining off, agents never hear of a revocation

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** A revoked agent ran on, and a good one gave its records to revoked collectors.

**Cause.** The list came only with check-ins at the join port.

**Fix.** Every gRPC server swaps the list with any caller. A node that reaches no controller swaps it with its site's collectors. Controllers call etcd's supervisors, which pass it among themselves.

**What failed.** At first only controllers told etcd's members. The revoked one never stopped, since no controller will connect to it. It must ask the others, so its list is signed under etcd's authority.

**Cost.** With joining off, each agent keeps a second connection to each collector of its site, with one small call in 10 s.

**Test.** The scene `without_joining` of `tests/stack/joining_scenes.py`.
