# `health` showed no failure while a callee's machine was dead

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** The refusals fell from 17 a second to 0 within 90 s, while 20 connections a second went on failing.

**Cause.** Only SYNs that reached an interface were seen. Once the neighbour's entry had expired, none did.

**Fix.** A tracepoint reports each socket that closes before it has opened. It is matched with its SYN by the sequence number, since address translation changes the rest. Without a SYN it gets a record of its own.

**Cost.** The agent has one more program in the kernel. A `connect` that finds no route at all changes no socket's state, and is still not seen.

**Test.** `AgentProcessTest.RecordsAFailedConnectionWhoseSynNeverLeft` and `ConnectingTest.*`.
