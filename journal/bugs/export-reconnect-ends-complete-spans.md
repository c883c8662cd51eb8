# After an exporter reconnected, no span was complete again
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** An exporter's link was cut for 8 s. Its old connection's last bytes came after the new one's first, and 0 of the next 74 spans were complete. `status` said to delete a file.

**Cause.** A port stood for a process. One message from a replaced port made it a second process, which was then awaited for ever. An old process's last flush over UDP did the same.

**Fix.** A domain has as many processes as have gone on sending side by side for over 10 s, and any of its streams can stand for each. An operator retires one with the setting `generation`.

**What failed.** The first fix took 58 s to recover. The held-up records had made the delay grow for good, and retiring the old stream spoiled a second delay's worth of spans. Lateness now goes by when a message was sent, and a replaced stream spoils only the time until its last message.

**Cost.** A second process of a domain that dies within its first 10 s is not awaited. A handover that takes longer needs `generation`, as does a collector that 0.4.0 has left in this state.

**Tests.** `Assembly.TheLastMessagesOfAReplacedProcessDoNotMakeItAwaited`, `Keeping.AMessageThatTheNetworkHeldUpLeavesTheDelay`, `Accounting.Balances`.
