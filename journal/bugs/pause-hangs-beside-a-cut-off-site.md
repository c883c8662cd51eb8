# While one site was cut off, `pause` hung without a word

State: fixed

**Found by** a tester of the core (a model).

**How it showed.** The first controller's site was cut from the other two, and someone resumed. A later `pause` printed nothing for a minute, and holds went on.

**Cause.** A controller without etcd gives the revision on its own disk, so that a pause can work there. The pause was tied to that old revision, and the next controller refused it, as someone had resumed since. The client then asked the first controller for the revision again, without end.

**Fix.** A controller that refuses a command as outdated becomes the one to ask first. The client also gives up after 20 tries, with the reason.

**Test.** `Controllers.APauseGoesPastAControllerThatIsCutOffWithAnOldRevision`.
