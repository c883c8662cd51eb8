# The export for Backstage told of no gap

State: fixed

**Found by** an independent tester of the connectors (a model).

**How it showed.** After a restore, a service had `dependsOn: []`, and nothing said that records were still unread.

**Cause.** Only the other two formats carried the map's notes.

**Fix.** The file begins with them, as a comment.

**Test.** `BackstageTest.test_it_begins_with_the_maps_gaps`.
