# A client of a moved address was confirmed for the service that had lost it

State: fixed

**Found by** an independent tester (a model).

**How it showed.** An address moved between two joined hosts with different services on one port. A client that began a second later was a confirmed client of the first for a day, and its rules admitted it.

**Cause.** The catalog learns of the move from the next survey, some seconds later. Spans in between are named by the old catalog, and nothing put them in doubt.

**Fix.** When a joined host loses an address, its services' newest clients are doubted as those of a stranger at their sockets are. Known clients stay confirmed, and a new call settles the rest.

**Test.** `Clients.ThatBeganAsAJoinedHostLostAnAddressAreInDoubtUntilTheyCallAgain`.
