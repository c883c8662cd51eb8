# A stray comma filled a controller's memory

State: fixed

**Found by** an independent tester of exports and the API (a model), on 0.4.0. A policy with a comma after it, given as `against`, grew a controller by 500 MiB a second.

**Cause.** The policies' reader called yaml-cpp itself, and not the loader that guards against this. It had no limit on aliases either, and its selectors, peers and ports multiplied each other, each under a limit of its own.

**Fix.** All YAML goes through one loader, which counts values and bytes with the aliases expanded. The policies' reader pays for each copy from a budget that grows with the text. A fuzzer covers both kinds of rules in force.

**Cost.** Policies are parsed twice.

**Test.** `HostileInput.*` and `rules_in_force_fuzz`.
