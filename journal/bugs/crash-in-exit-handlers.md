# A process that has used gRPC can crash in its exit handlers

State: fixed

**Found by** a trial under systemd, as one double free; by the system test of flows, which passed and then crashed as it exited; and by CI, where the collector's unit test passed all 105 cases and then crashed in `OPENSSL_cleanup`.

**Cause.** gRPC's threads end on their own after its last channel has gone. Each then frees its list of OpenSSL's handlers. OpenSSL's exit handler walks and frees the lists of all threads, without the lock.
The code had long asked OpenSSL for no exit handler, from a static initializer. That counts only as the first use of OpenSSL, and it never was: cpp-httplib is a shared library whose own initializer calls `OPENSSL_init_ssl`, and the loader runs that first.
So the guard did nothing in any program that links cpp-httplib. GCC's linker drops the library from the collector's test and Clang's keeps it, which is why only the sanitized build crashed.

A program of 64 threads that use OpenSSL and end as `main` returns, with that guard, crashed in 174 of 300 runs when linked with cpp-httplib, mostly by a double free. Without the library it crashed in none.

**Wrong guesses.** The log was the first suspect, but it is never destroyed. OpenSSL was passed over because the guard was there, and nobody checked that it worked. Eight runs under gdb, and 1,200 runs of a small client and server, all exited cleanly.
A guard that waited for gRPC's shutdown upset the leak checker, and was taken back. The first fix, made with the cause unknown, left out the unit tests for the leak checker's sake, and missed three test programs with a `main` of their own.
A stack from AddressSanitizer, and a breakpoint on the first call of `OPENSSL_init_crypto`, then gave the cause in minutes.

**Fix.** Every program that uses gRPC, and every test, ends by `EndProgram`, which runs no exit handlers. The tests' `main` calls the leak checker itself. The guard is deleted.

**Test.** `exit_system` has the loader tell whether its exit handler ran: after a command that succeeds, one that fails, a controller that is stopped while it dials etcd, and each test program. It sees the handler run in `ripplemesh-process`, which has no gRPC.

**Cost.** Static objects are not destroyed at exit, so none may have work to do then.
