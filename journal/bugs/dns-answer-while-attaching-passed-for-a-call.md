# A DNS answer passed for a call while the agent was attaching

State: fixed

**Found by** `kubernetes_system`, twice, on loaded machines.

**How it showed.** No `--egress` policy was written, since a datagram from CoreDNS's node to a low port at another node's gateway was in doubt.

**Cause,** by reading, as the packets were not kept. A datagram from port 53 to such a port is in doubt if no query was seen, once the agent has watched for 2 s. Masquerading gives queries such ports.
The 2 s began before the first hook was attached, and a loaded node can take longer to attach them all. A query could so pass unseen, and its answer be doubted.

**Fix.** The 2 s begin when the latest hook has been attached.

**Cost.** For 2 s after each new interface, a true call from port 53 passes for an answer.

**Test.** `DatagramTest.WhatLeavesPort53JustAfterAHookIsAttachedMayAnswerAnUnseenQuery`.
