# systemd-resolved passed for a listed DNS server on its host

State: fixed

**Found by** an independent tester (a model), as a lead. A stand-in at 127.0.0.53 showed it on real processes.

**How it showed.** The stub's calls upstream were listed as the DNS server's, and local lookups as calls to that server.

**Cause.** A bare port covered all of loopback, so the owner that listened at 127.0.0.53 had the service's port.

**Fix.** A bare port leaves out the stub's two addresses, unless the service has the name that `catalog discover` gives the stub.

That first fix lost the local callers of a DNS server that itself answers at 127.0.0.53, as a retester (a model) showed with dnsmasq. So a loopback address that the catalog leaves out goes to a socket on every address, if the agent saw such a socket take requests there.

| rejected | why |
| --- | --- |
| Cover only 127.0.0.1 | A service that binds to its host's name, which is 127.0.1.1 on Debian, would lose its owner |
| Prefer the owner that listens at a listed address | A span's records lack an idle owner |

**Test.** `Catalog.TheLocalResolversStubIsNotTheHostsDnsServer` and `Resolve.ADnsServerTakesTheStubResolversAddressOnlyIfItAnswersThere`.

**Cost.** A catalog that lists the stub itself by a bare port and another name must give its address.
