# A collector whose disk has failed stores no exports

State: open

**Found by** an independent tester who checked a record of requests (a model), as a lead.

**How it showed.** A collector's whole disk gave errors for 35 s. None of its exports was stored meanwhile, though its peers were well.

**Cause.** One of a batch's two copies is always the collector's own. An agent turns to another collector when it is refused, but an exporter can't.

**Fix.** None has been tried. The collector could hand its batches to a peer, as an agent does.

**Test.** Expected to fail: `OneFailure.KnownIssueExportsAreNotStoredPastAFailedDisk`.
