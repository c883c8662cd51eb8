# A measured share stays when more requests wait

State: open

**Found by** an independent tester of the answers (a model).

**How it showed.** The share of a service's requests that call a database rose from 30% to 100%. Ten minutes later `blast-radius` still gave a measured 30%.

**Cause.** The share is fixed at the proof, and dropped only if today's calls are known to be too few. By reading, it lasts until the retest.

**Fix.** None has been tried.

**Test.** Expected to fail: `KnownIssue.AMeasuredShareStaysThoughItsCallsHaveTripled`.
