# A rate was an eighth too low during Kubernetes churn

State: open

**Found by** `tests/kubernetes/churn.py --minutes 25`, on e7598c49, while the machine also ran the whole test suite.

**How it showed.** Half a minute after an address was reused, the map gave 35 calls a second for a pair with 40. A rate should be within 10% or unknown. In 25 minutes of rollouts, evictions and API outages, that was the only fault: no claim was false and no call was lost.

**Cause.** It was not traced, and no fix was tried. The load may really have been lower on the crowded machine, though the script allows for the levels that it sees.

**Test.** Only that script shows it.
