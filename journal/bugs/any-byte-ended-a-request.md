# Any byte from a server ended a request, whose calls were then held again and again

State: fixed, but for a stated assumption

**Found by** a tester (a model), by reading, and by our own list of known faults.

**How it showed.** A service called a server with `agent: false` for 15 s on behalf of one request. After a TLS 1.3 ticket the request met 12 holds, for 29 ms, and after a `100 Continue` it met 9. A client's half-close did the same. Requests over UDP, and those that overlap on a connection, were never counted as open.

**Cause.** The first message from the server was taken for the whole answer.

**Fix.** A request stays open until its client begins the next, its server closes, or the server sends a message of a size that is [known to end requests](../known-requests.md) at that listener. The turns of a handshake are one request, so a held ClientHello and a held call no longer fall on the same one.
A process that takes datagrams, or whose requests overlap, gets no holds on its calls. In the same scenes, no request of ten then met a second hold.

**Cost.** A server of HTTP/2 or UDP proves no calls to hosts with no agent by held replies.

**Left.** An early part of the usual size, the first time that it comes, has the packets of an idle pooled connection. `OpenRequests.KnownIssueAFirstEarlyPartOfTheUsualSizePassesForAWholeAnswer` shows it.

**Tests.** The suite `OpenRequests`.
