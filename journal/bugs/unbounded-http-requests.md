# One HTTP request without credentials killed a controller, or filled any node's memory

State: fixed

**Found by** independent testers of the clients (models). A trailer field of 70,000 bytes aborted a controller. 512 MiB in chunks to `/metrics` cost a node 1,022 MiB, and six idle connections blocked `/healthz`.
400 slow readers of the map took a controller from 80 to 613 MB, and a request with 500 `allow` lines was dropped without a word.

**Cause.** We trusted libraries' limits to cover more than they do. Beast's cover the header and the body, but not trailers or a chunk's extensions, and it throws inside the event loop.
cpp-httplib's covers only a body with a length, and it spends a thread on each connection.

**Fix.** One server, in `plumbing/http`, for both ports. Its read buffer is bounded, which bounds whatever the parser hasn't finished. An exception ends only its connection. A request that is too long gets 431 or 413,
and large answers get 503 while 256 MiB wait to be sent.

**Tests.** `Strangers.NoPartOfARequestIsReadWithoutBound`, `Strangers.IdleConnectionsKeepNobodyWaiting`, `Http.*`, `ServerTest.ALongRequestIsToldWhyItFails`.

**Cost.** Two more threads in each node.
