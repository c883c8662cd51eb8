# The answer, the dry run and the comparison each guessed what the rules do

State: fixed

**Found by** an independent tester of perimeters (a model), and by an independent tester of the clients (a model).

**How it showed.** Strict rules listed a UDP client of a bare port, and a call to a server outside the catalog, as `BLOCKED`; both calls worked.
`--against` exited with 0 when new rules lifted all of a host's egress limits, undid a `drop` or an `ipBlock.except` added by hand, widened a peer from
one namespace to all, or paired a known peer with a known port.

**Cause.** "Blocked" was the perimeter's wish. The dry run had its own copy of the rules' logic. The comparison collected every address that it met in a chain,
whatever the verdict, and flattened a policy into one set of peers and one of ports.

**Fix.** A small interpreter (`ruleset.cc`) takes sets of source addresses through parsed nftables text. The answer and the dry run write the rules, read them back
and ask it; the comparison asks it about both tables, at every socket and from every host. The reader refuses any clause that it doesn't know, and reads
0.3.0's tables too. What should be cut but passes is `NOT GUARDED`. That also caught two cases nobody had reported: a client that shares a host with an admitted one, and egress
from a host that runs an outside service. Policies are compared by selected pods, namespace, peer and port together. `--strict` guards UDP on ports with no protocol.

**Not done.** Egress to servers outside the catalog stays open, and is called `NOT GUARDED`. Blocking only those that were seen would lapse a day later, since refused calls aren't listed.
Blocking all would cut the agent off from its collectors, whose traffic the map omits.

**Tests.** `tests/operator/rules_test.py` checks all three outputs against real nftables. `PerimeterTest.WhatTheRulesLetThroughIsNotCalledBlocked` and `PerimeterTest.AComparison*`.

**A first version didn't scale.** It tried every socket from every kind of host, and `--against` took over a minute for 200 of 4,000 services. The first guess was egress, so hosts are grouped only by what their egress rules ask. A profile then
showed the time in sets of addresses, kept as trees; they are sorted arrays. The last minute went on taking each host
through the map that only learns, for every socket.
It also had two rules for each UDP service in the chain that every sent packet passes; that is one map.

**Cost.** A strict answer writes and parses its rules. On a made-up map of 4,000 services, `--against` takes 5 s with 200 inside, and 21 s with all. `--against` fails on edits that it passed over.
