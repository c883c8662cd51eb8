# Some catalog input was silently widened, dropped or drafted

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A rule with `port: 10.0.0.1:53` fitted port 53 on every host. `labels: {zone=pci}` gave a key with no value. `apply` dropped all `outside` names without `--retire`. `discover` drafted link-local addresses, and VXLAN's port as a service.

**Cause.** Each reader kept the part that it understood.

**Fix.** Such a rule is refused, unless it exempts, or has a host and allows nothing. Such labels are split. `apply` asks for `--retire`, and `discover` leaves both out.

**Cost.** A catalog with such a rule must be corrected. `discover --flows` still drafts no UDP service, since a file of flows doesn't show which end serves.

**Test.** `AdoptionRules.OneThatCouldFitMoreThanItMeansIsRefused`, `AdoptionRules.LabelsInBracesMayBeWrittenAsInAList` and `Discover.NeitherATunnelsPortNorALinkLocalAddressIsDrafted`. They failed before the fix.
