# `status` missed a controller's hung disk, and blamed a sound detector

State: fixed

**Found by** an independent tester (a model), once each.

**How it showed.** `status` said nothing of a leader whose disk hung. While a site was cut off, it called a sound detector 659 s behind.

**Cause.** By reading: a controller listed only its own problems, so the answer depended on which one was asked. A detector's lag is that of its slowest host, even one whose site it can't reach.

**Fix.** `status` asks every controller for its record anyway, and the answer now has that controller's problems. A detector that can't read a site is not called behind, since the site's own row names the cause.

**Not changed.** The same tester saw nothing in `status` for a collector with a twentieth of its CPU. It says so only once that has an effect: refused or dropped records, or agents' records that wait for over a second.

**Tests.** `Controllers.EachTellsTheOthersOfItsProblems` and `Term.PausesASiteThatItsDetectorCannotReadUntilAnotherTakesOver`.
