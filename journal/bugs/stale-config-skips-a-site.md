# A config from before a site was added skipped that site's records in silence

State: fixed

**Found by** an independent tester (a model), with `perimeter --dry-run`. `flows query` and `catalog discover` did the same.

**Cause.** The commands took their own config's collectors for all that there are.

**Fix.** They ask the controllers which sites have collectors, and fail if the config lacks one. If no controller answers, they say so and read on, since records must be readable then too.
A dry run of a saved map then still exited with 0, which a script takes to mean that nothing is cut. A tester (a model) suspected that, and real processes showed it. Now it fails.

**Rejected.** Going by the catalog's sites: it may name one that has no collectors, and the commands would then never work.

**Test.** `test_no_command_skips_a_site_that_its_config_lacks` in `tests/operator/up_test.py`.

**Cost.** One more call for each command. With no controller, a dry run can't read the collectors.
