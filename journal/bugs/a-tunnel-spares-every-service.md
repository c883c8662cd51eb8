# A tunnel's nameless calls spared every service on its host

State: fixed

On 22 virtual machines, many busy calls got no trial in eight minutes, and 27 `depends` were proved where the simulator proved over 100. Each such caller ran only on hosts of its callee.

Those machines pass their traffic through a local forwarder, which gets hundreds of requests a second with no known owner. A call with no owner may be any service's, and an unlisted local server may be a sidecar.
So every service was taken to call itself, and spared all clients on its own hosts.

The wrong assumption was that nameless calls are brief, as after an agent's start. Now one doesn't count if the server's program is known, and neither that nor an unknown one is seen to call the service.
The service's hosts are then only unsure, so no instance holds two nested exchanges. The first fix did that only once some other program was seen to call the service, and a second reader found three loops that it left open. A replay of the records found 19,760 such sparings, and none with the change. [The next run](../links-on-real-machines.md#with-that-bug-mended) proved 95.

A service's nameless call that leaves through a local proxy, and comes back to another instance only, is no longer found.

`why` had said only that no reply was held. It now says when the callee spares the caller's hosts.
