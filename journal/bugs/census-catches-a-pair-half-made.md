# A census listed a socket pair that it caught half made

State: fixed

**Found** by `SocketsTest.ASocketPairIsNoCall`, once, on a machine that lost a fifth of its CPU. The census of open connections listed a program's brief connection to itself.

**Cause,** by reading. The kernel knows such a pair from its SYN, but the agent asked it only about connections whose server's end had an inode. One that is not yet accepted has none.

**Fix.** The agent asks first. No test forces that moment.
