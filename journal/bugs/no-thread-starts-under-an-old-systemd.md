# Under Enterprise Linux 8's systemd, no node could start a thread

State: fixed

**Found by** a review of what we assume of other systems (a model), from reading.

**Cause.** The units answered every system call outside `@system-service` with EPERM. systemd 239 has `clone3` in no set, the bundled glibc starts threads with it, and glibc falls back only on ENOSYS.
Under a seccomp filter of our own, a program with that glibc could start no thread when `clone3` gave EPERM, and could when it gave ENOSYS. We have run no real Enterprise Linux.

**Fix.** The units answer with ENOSYS. Adding `clone3` to the list was the other choice. That needs a libseccomp that knows the name, and leaves the next new call, such as `faccessat2`, to fail in the same way.

**Test.** `NodeUnitTest.test_a_call_that_the_filter_lacks_looks_absent_so_that_glibc_falls_back`.
