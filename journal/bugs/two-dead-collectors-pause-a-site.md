# Two dead collectors paused a site for good, even of five

State: fixed

**Found** by reading. A detector called a site unreadable when collectors on two machines didn't answer. That lasted until one came back or left the config, though the other three took every record.

**Cause.** The rule is right for `flows query`, since two machines may hold both copies of an old record. Holds depend on new records, and those are copied only among collectors that reach each other.
A span that has lost a batch is not complete, so it is never tested, and each host's holds already need a complete span within 12 s.

**Fix.** Any minority of machines may be missing, if every collector that answers misses them too. A detector that alone is cut off from two still gives up its hosts.
It takes a majority so that, in a site that is split, the detectors of only one side claim it. Two of four therefore still pause.

**Tests.** `Watching.ASiteIsReadableWhileMostOfItsMachinesLive` and `TwoMachinesThatOnlyTheDetectorCannotReachAreTooMany`, with five real collectors in one process. It was not tried on a running cluster.

**Cost.** None known.
