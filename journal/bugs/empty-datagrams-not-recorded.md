# Empty datagrams were not recorded

State: fixed

**Found by** an independent tester (a model), as a lead. On real processes, a client that sent ten empty datagrams a second to each of two listed ports was not recorded as their caller. The port that never replied had no client on the map, and so none in the default rules.

**Cause.** The programs took a packet without a payload for no message, which holds only for TCP. The time protocol's request is an empty datagram.

**Fix.** An empty datagram counts as one byte. Over IPv4 it is too short to be held.

**Test.** The case "empty datagram" in `tests/agent/sensor_test.cc`.

**Cost.** One comparison for each packet without a payload; not measured.
