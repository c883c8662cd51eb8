# One generated name in five became a service of its own

State: fixed

**Found by** a review of the code (a model), by reading.

**How it showed.** Pods of a custom object with a generated name, such as `etl-xkqzt`, got a service for that run.

**Cause.** Only the object has its `generateName`, and the watch can't read it. A pod's `ownerReferences` has just the whole name.

**Fix.** A custom owner whose pods have the `restartPolicy` `Never` or `OnFailure` is a run. It loses five final letters of Kubernetes's alphabet, unless a container's name or image has them.

**Rejected.** Cutting any five consonants merges `blog-httpd` and `blog-pgsql`. Reading the owner needs a right to every kind of object, Secrets included.

**Cost.** Two such objects whose names differ only in a last word of five consonants, which none of their images has, become one service. A generated name whose pods never end still stays whole.

**Test.** `MakerOf.ACustomObjectsRunLosesItsDrawnSuffixAndAnyOtherKeepsItsLastWord`. It failed before the fix.
