# With DNS names that have only IPv6 addresses, the API and the page were out of reach

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**Cause.** For a node known by name, `init` writes `0.0.0.0`. gRPC takes that as both families, and our HTTP server took it literally. The report also showed that
[the new acceptor](listener-dies-without-descriptors.md), a few minutes old, had just given gRPC the same fault, and bound only a name's first address.

**Fix.** The RPC server and the API widen `0.0.0.0` to both families, so existing configs work. The metrics port, which has no authentication, listens only where it is told.

**Test.** `Rpc.ListeningOnEveryAddressCoversBothFamilies`.
