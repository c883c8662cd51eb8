# Matching a request to a service

0.2.0 matched an inbound connection by host and port. With two programs on port 80 of one machine, each on its own address, it published the
second one's call as the first one's.

| option | verdict |
| --- | --- |
| A port covers every address that reaches the host | The old fault stays whenever the second address is missing from the catalog |
| A port covers only the host's catalogued addresses and loopback | Safe, but a floating address that nobody listed loses its traffic |
| That, and any address that the service's own socket serves, by the agent's list of listeners | Chosen. The second program has a socket of its own, so it is never mistaken for the first |

Plans name each address too. A wildcard there would let one program's requests earn the budget that another's holds spend.

A port with no protocol covers UDP as well, and any client's UDP socket may happen to get that number. So a UDP socket makes its owner a service only
if nobody serves that service on TCP.

Spreadsheets already had columns called "unit", "command" and "protocol", which were labels. They stay labels, and name a program only for a
service with no port, which used to be an error. The cost of taking a port for each instance is that a mistyped port in one row is no longer refused.
