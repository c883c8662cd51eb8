# Collectors that turn out to share one machine acknowledge records, though nobody asked for a trial

State: open

**Found by** a review (a model), from reading.

**How it shows.** If all of a site's collectors have different addresses but one kernel, or the chart finds under three nodes, the site becomes a one-machine trial. The log and `status` say so, but records are acknowledged, and go with that machine. An `init` that puts every node at one address is a request for a trial, and prints as much.

**Weighed, and not built.** The plain fix is a setting that the operator must give. But each cluster of 0.6.0 in network namespaces or containers, and each install on one or two nodes, would stop at its upgrade and at every later `init`. That includes nearly all of the testers' scripts by which the other fixes are judged, among them the one for Helm's upgrade.
Nothing that a collector can see tells such a lab from an estate whose containers landed on one host: both have one boot ID and several addresses. So the setting needs a release in which `init` and the chart write it, before a later one demands it.

**Test.** `Machines.KnownIssueTwoAddressesOfOneMachineAreNoTrialUnlessTheOperatorAsks` is expected to fail.
