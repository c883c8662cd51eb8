# A node without a Ripplemap server stopped `--egress` policies

State: fixed

**Found by** reading, while we traced [another doubt](ownerless-record-stops-egress-policies.md), and then shown in the lab with four nodes. The tests have three, each with a server.

**How it showed.** No policy was written: `node4 -> ripplemap/ripplemap-server-1 (pod)` was in doubt, and so were the other two servers.

**Cause.** An agent leaves out its own messages, but the servers' agents record them. Such a call is listed under the client's node unless that has a call of its own to the same service, and it might then be any pod's.

**Fix.** A call to one of Ripplemap's servers that only the server recorded is left out if the client's node is watched. Its agent lists any other program's.

**Test.** `NodeTraffic.SoAreItsRequestsWhichOnlyTheServerRecords`.
