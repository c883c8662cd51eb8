# `verify` and `catalog check` at 40,000 services

Issue 36 wants 10 s in place of 68 for the first, and 1 s in place of 7 for the second. All figures are single runs on a crowded machine, so only their ratios mean much.

## `verify`

It asked for 1,000 tests at a time, in the order of the map. Tests are stored in packs of 256, in the order in which they ended, so each batch had the controller unpack most of the packs.
It now asks in the order of each claim's last confirmation, and runs four batches at once.

The measurement copied the tests of a simulated map of 400 services 100 times into an archive in memory, and verified them through `History`, with no network and without fetching the map.

| 71,900 claims | time | CPU |
| --- | --- | --- |
| In the map's order | 26.3 s | 26.3 s |
| In the order of time, on three cores | 0.7 s | 1.9 s |

So the order alone gains 14 times. Against a cluster of 40,000 services, the whole command later took 2.7 s for 126,405 claims.
The same order took `map --with-evidence` only from 19.5 to 14.8 s, in one run each. Half of that is the command's own CPU.

## `catalog check`

The files have 40,000 services on 15,000 hosts, in 5 to 6 MB.

| CPU seconds | before | after |
| --- | --- | --- |
| YAML | 5.6 | 2.9 |
| JSON | 2.0 | 1.4 |
| CSV | 3.2 | 2.6 |

The changes were timed together. By the profile of YAML, a first parse that only looked for two flaws of yaml-cpp took 22%, and its nodes about a fifth. The tree is now built from the events of one parse.
The command indexed the catalog twice, which cost 7% for YAML and 14% for CSV. Matching plain port numbers against the patterns for spreadsheets cost 13% for CSV.

**The target is missed.** The largest part that is left for YAML is yaml-cpp's scanner. We did not try libyaml: a different parser may refuse files that open today, and comparing the two on real catalogs should come first.

A second pass left out Unicode's composition for text that is all ASCII (8 to 16% by the profile), and replaced two sets for each socket of a sheet with flags (the step had 19%).
These are three alternate runs each, in seconds, on the same crowded machine.

| | 0.3.1 | before | after |
| --- | --- | --- | --- |
| YAML | 5.2, 5.4, 5.2 | 2.7, 2.1, 2.4 | 2.0, 2.5, 2.6 |
| JSON | 2.3, 1.5, 2.1 | 1.0, 1.0, 1.0 | 1.1, 1.0, 0.9 |
| CSV | 3.2, 2.2, 2.4 | 1.9, 2.0, 2.0 | 1.4, 1.4, 1.4 |

Only the gain for CSV shows through the noise. yaml-cpp has 46% of the time for YAML.

## An old version was loaded again for each `diff`

`diff 5` against version 22 took 2.6, 2.3 and 2.3 s, where two neighbouring versions took 0.16 s. A large map's cache kept two versions, and indexing the newest two pushed out the old one within half a second.
A rule with `since` would have paid that at each check. The cache now keeps a third, and spares the version that was last compared with.
