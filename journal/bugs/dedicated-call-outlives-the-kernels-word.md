# A declared `calls` stands, though the kernel names another program

State: fixed

**Found by** a tester (a model), twice on real processes.

**How it showed.** `front` asked an unlisted program over a Unix socket, and only that program called `store`. After the host got the whole agent, the map listed every call under the other program, and still had `front calls store`.

**Cause.** The guard looked only for TCP ports. It read neither owners, nor Unix sockets, nor UDP.

**Fix.** Where a kernel names the callers of a callee, [its word alone counts](../what-a-dedication-must-know.md). Elsewhere, any kind of local socket can contradict the declaration. The tester's edge now left after 64 s.

**Tests.** `DeclaredCall.GoesIfTheKernelNamesOnlyAnotherProgram`, `StaysIfTheKernelNamesTheServiceWhateverElseRuns` and `GoesIfTheHostSendsDatagramsToItself`.
