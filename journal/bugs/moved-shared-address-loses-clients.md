# A shared address lost its clients when it moved to another host's entry

State: fixed

**Found by** an independent tester of the restore fixes (a model), on real processes.

**How it showed.** A catalog gave a shared address to a service on another host, and the old one stayed listed. The new one's default rules cut the clients of a minute before. `flows query --service` left out the old host's records.

**Cause.** Both looked for a socket's heir only on its former host.

**Fix.** `HeirOfSocket` follows the address, unless it is a container's, which means something else on each host. A lost shared socket is also noted if its service leaves the host.

**Tests.** `ClientsOfASharedAddress.*`, `FlowsOfAService.FollowASharedAddressToAnotherHostButNotAContainers`.

**Cost.** As for any port that is split off, the heir admits the clients of the old service's other ports for a day.
