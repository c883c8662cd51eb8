# A container behind `docker-proxy` was no service

State: fixed

**Found by** an independent tester (a model). Its script was lost, so the case was rebuilt from its summary, with a stand-in for the proxy.

**How it showed.** A container was listed by its published port, and called only over loopback. Its own calls were never proved, and were listed with no service. `catalog discover` drafted the proxy as one service, and the container as another at its passing address.

**Cause.** A published port was learned only from NAT, and Docker relays loopback's calls with a process instead.

**Fix.** That process leads to one socket, so whoever listens there has its services, in each span that shows the call. If two containers had the address in the span, neither does. Drafts give the proxy's port to the container.
On real processes the container's call was then proved in 25 s, and its client's in 68 s.

**Rejected.** Teaching the agent the alias would move the holds into the container. A rule for every proxy would merge a balancer with its backends, so this one goes by the command's name.

**Cost.** One look at each batch's owners, and one at its channels if a proxy is among them. The proxy's calls are still listed as seen, to the container's address or to its own service.

**Tests.** `Resolve.AContainerHasTheServiceOfTheProxyThatPublishesItsPort`, `DockerHosts.AProxysPortIsItsContainers`.
