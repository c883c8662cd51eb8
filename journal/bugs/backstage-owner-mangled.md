# The Backstage export gave services the wrong owners

State: fixed

**Found by** an independent tester of the reports (a model).

**How it showed.** `group:default/billing` became `group:default/group-default-billing`, and two teams with Chinese names were both `unnamed`.

**Cause.** Every owner was made plain and given a prefix, with nothing to keep two apart.

**Fix.** A valid reference stays. Any other name gets a hash if it would share its group.

**Test.** `tests/operator/backstage_test.py`.
