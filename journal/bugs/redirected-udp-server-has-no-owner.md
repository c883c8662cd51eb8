# A UDP service behind a redirect had no process

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** `53/udp` was redirected to 5353. The service's calls were neither seen nor proved, and it was only a suspect.

**Cause.** A UDP socket counted as a server once an arriving datagram had led to it. That search comes before NAT, and found none.

**Fix.** A socket also counts once it sends a server's datagram that the connection tracker has as a translated reply. A changed port alone would not do, since masquerading changes a client's too.
A redirect to the same port is [another bug](shared-address-redirected-to-its-port.md).

**Cost.** A read of the tracker's entry for each UDP flow that begins with a reply.

**Tests.** `RedirectTest.AUdpServerHasThePortThatIsLedToIt` and `AUdpClientDoesNotHaveThePortThatItIsTranslatedTo`. In the finder's script the call is now listed as the service's.
