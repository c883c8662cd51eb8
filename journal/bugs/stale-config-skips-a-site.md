# A config from before a site was added skipped that site's records in silence

State: fixed

**Found by** an independent tester (a model), with `perimeter --dry-run`. `flows query` and `catalog discover` did the same.

**Cause.** The commands took their own config's collectors for all that there are.

**Fix.** They ask the controllers which sites have collectors, and fail if the config lacks one. If no controller answers, they say so and read on, since records must be readable then too.

**Rejected.** Going by the catalog's sites: it may name one that has no collectors, and the commands would then never work.

**Test.** `test_no_command_skips_a_site_that_its_config_lacks` in `tests/operator/up_test.py`.

**Cost.** One more call for each command.
