# The export for Backstage told of no gap

State: fixed

**Found by** an independent tester of the connectors (a model).

**How it showed.** After a restore, a service had `dependsOn: []`, and nothing said that records were still unread.

**Cause.** Only the other two formats carried the map's notes.

**Fix.** Each Component has them in an annotation.

**What failed.** A comment at the top of the file broke scripts that read each document as JSON, and Backstage would never have shown it.

**Test.** `BackstageTest.test_each_component_names_the_maps_gaps`.
