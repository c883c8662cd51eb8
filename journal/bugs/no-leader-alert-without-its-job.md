# The shipped Prometheus job paged for a missing leader

State: fixed

**Found by** an independent tester (a model), with real Prometheus.

**Cause.** The alert took the absence of a metric for the absence of a leader, though the shipped job doesn't scrape that metric.

**Fix.** It fires only where a job named `ripplemap` exists, or the metric has been scraped in the last week under any job's name.

**Test.** `tests/operator/alerts_test.py`, with `promtool`.
