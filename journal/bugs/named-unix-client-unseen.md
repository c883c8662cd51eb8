# A Unix client with a name of its own was not recorded

State: fixed

**Found by** an independent tester of the core and the agent (a model).

**How it showed.** A client bound its socket, or set `SO_PASSCRED`, for which the kernel binds it. Its calls were in no record, and `check --strict` said that a rule against them was kept.

**Cause.** The end with a name was taken for the server, and a connection with two names was dropped.

**What failed.** An accepted socket shares its listener's name, so we first went by the name's count of references. The tester's server closes its listener, and then both counts are 1.

**Fix.** A socket that has bound a name is in the kernel's tables of names, and an accepted one is not.

**Cost.** Up to four more reads for each message on a Unix socket. It relies on how Linux lays out those tables, which the test checks on the running kernel for abstract names.

**Test.** The scene `unix_socket` of `tests/stack/identity_test.py`.
