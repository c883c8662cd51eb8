# A forgotten value left the servers' data behind
State: fixed

**Found by** reading the chart for more of [the packer's mistake](uninstall-packed-the-wrong-folder.md) (a model). It was not run on 0.4.0.

**How it would show.** Helm goes back to the default of any value that a command doesn't repeat. Five servers would become three at once, without the records whose copies were on the
other two. With `site` forgotten, each collector would set its records aside. And if two servers' Nodes were missing, both got empty disks with no word.

**Cause.** Nothing compared the values with the data.

**Fix.** Each volume notes its site, and whether the cluster relies on it for records and for the map. The note rises before a server starts, and falls only after an upgrade has seen all
the others healthy. One volume may be left out while the others are healthy, and anything more is refused with the values to use. A volume of 0.4.0 has no note, so the configs in the
namespace speak for it. If those are gone too, it counts as holding everything, and its site can't be checked.

**Cost.** A rollback of an upgrade that added two servers is refused, and takes two upgrades.

**Tests.** `HooksTest.AnInstallNeedsEveryServerThatHasData`, `ServersComeAtOnceAndLeaveOneAtATime`, `AForgottenSiteIsRefused`, `AVolumeOf040CountsUnlessTheConfigsLeaveItOut` and
`TwoServersDisksAreReplacedOnlyOnceTheyAreGivenUp`. Each of the seeded `Sequences` ends by showing that no refusal was a dead end.
