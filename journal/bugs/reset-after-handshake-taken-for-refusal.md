# HAProxy's health checks were on no map, so the rules took its backup server down

State: fixed

**Found by** an independent tester of the clients (a model), with HAProxy 2.6. 0.3.0 has it too.

**How it showed.** A backup server got nothing but checks. The map had no entry for them, the default rules refused them, and when the first server died its users got no answer.

**Cause.** HAProxy delays its handshake's last ACK and then resets, so the wire shows SYN, SYN-ACK and RST. The server's agent took no reset for the end of a handshake, and recorded a refusal.
The client's agent recorded a probe, and [probes are left to the server's agent](probes-listed-nowhere.md).

**Fix.** A reset that acknowledges, after the server has answered, completes the connection. A connected socket's reset has the ACK flag, and that of a half-open scan doesn't. Exported records were already read so.

**Test.** `PacketTest.AResetCompletesAConnectionOnlyIfItAcknowledgesTheServersAnswer`.

**Cost.** None was found. With `connections`, such checks now count in a service's rate, as other checks do.
