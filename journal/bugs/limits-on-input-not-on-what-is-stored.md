# Accepted budgets blocked the next takeover, and retired services wedged the catalog

State: fixed

**Found by** an independent tester of the core (a model). After 1,600 exemptions with 250-byte names, no controller could take over. After two 34 MiB catalogs with different names, no catalog could be shown or applied,
and detectors stopped.

**Cause.** The limits measured the request. Budgets were counted, though etcd limits bytes, and a takeover sends them four times where a change sends them twice. A catalog's file was measured, though retired entries stay
for ever with all their labels, and the sum travels in one message.

**Fix.** Both are checked on what will be stored, before the change is confirmed: 256 KiB of budgets, and 48 MiB of merged catalog. Retired services lose their labels. A cluster that is already over the first limit
can still pause and lift budgets.

**Tests.** `Change.RefusesMoreBudgetsThanATakeoverCanCarry`, `MergeCatalog.NeverGrowsPastWhatCanBeSent`.

**Cost.** 4,000 budgets fit only if the names average under 59 bytes. A cluster whose catalog is already wedged needs a restore.
