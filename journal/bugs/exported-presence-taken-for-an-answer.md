# A reset confirmed a stranger, and a firewall's true answers confirmed nobody
State: fixed

**Found by** an independent tester (a model), with real Open vSwitch 3.1 and an imitation of a Cisco ASA.

**How it showed.** A stranger whose every SYN was reset was `CONFIRMED`, and the default rules admitted it. Behind an ASA, true clients had the same doubt as a stranger, and 0 of 11 seldom used outside servers were listed.

**Cause.** Where a record had no flags that we knew, any record of the server's passed for an answer. The way back and the initiator were read only in the forms of RFC 5103.

**Fix.** `ShowsAnswer` needs the server's flags or its counts, and the decoder reads sessions. [What exporters send](../what-exporters-send.md) has the argument.

**Test.** `Makers.*` and `Half.*`.
