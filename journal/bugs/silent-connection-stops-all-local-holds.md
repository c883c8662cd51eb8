# The agent's own connection stopped the holds on a host's local calls for ten minutes

State: fixed

**Found by** the tutorial's test, which timed out on a loaded machine.

**How it showed.** In 3 of 12 tutorials run side by side, `orders` and `stock` got no holds at all.

**Cause.** The agent leaves its own messages out of its records, but not the starts of its connections. A new connection with no message has no owner. One to an unlisted port on the same host was taken for any service's call to a sidecar, so all clients on that host were spared for ten minutes. The agent usually connects within its first span, which is not analysed. Each stalled run had such a connection in a later span, and the two that we traced were the agent's. Any local probe that connects and sends nothing had the same effect.

**Fix.** The resolver counts the new connections that carried no message, and those without an owner are no calls. A connection that later sends something is judged then, by its owner.

**What failed.** [The fix for old connections](old-reply-stops-all-local-holds.md) left out new ones, and four good runs were too few to show that. We first suspected ownerless replies again, but a run that had them got its holds.

**Cost.** One more count in each entry of other traffic.

**Test.** `FindingOwnCalls.NorIsANewOne`, which was seen to fail without the fix, and `Resolve.OneToAnUnlistedPortIsCountedAsSilent`. If the tutorial's test times out, it now prints its last commands and what the cluster knows.
