# One node's address could stop all new names

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** A node at an address that two listed hosts' containers have made the catalog refuse every amendment.

**Cause.** An address with several owners was taken for one with none.

**Fix.** The node is admitted without that address.

**Cost.** None.

**Test.** `Leasing.ANodeAtTheAddressOfListedContainersStopsNoOtherName`.
