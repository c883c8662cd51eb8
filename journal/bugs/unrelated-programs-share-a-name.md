# Unrelated programs with one name become one service

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Two joined hosts each have an `app.service`, with different commands and ports. They are adopted as one service, which gets the edges of both.

**Cause.** The name is the only identity that lasts across hosts. A Deployment and a CronJob with one name merge likewise, which has no such test.

**Fix.** None yet.

**Test.** Expected to fail: `Adopting.KnownIssueUnrelatedProgramsWhoseUnitsShareANameAreOneService`.
