# UDP was open where the host did not track it

State: fixed

**Found by** an independent tester of perimeters (a model). With `udp dport 53 notrack` on a name server, a stranger's query was answered under the rules.

**Cause.** The UDP rule matched only `ct state new`, so as to spare replies to what a service sends from its listening port.

**Fix.** No rule uses connection tracking. A datagram from a guarded port to a peer that isn't admitted is noted in a set for two minutes, and its mirror image passes.
Answers to admitted clients aren't noted, or a busy server would fill the set's 262,144 places. The key has all four fields: without the local
address, anyone who could have the host forward a packet could open a hole for himself.

Just adding `untracked` to the state would have cut the replies that a forwarder gets.

**Test.** `test_untracked_udp_is_guarded_but_replies_come_back` in `tests/operator/rules_test.py`.

**Cost.** A stranger's one-way stream is cut at once, where tracking let it run on. UDP rules don't make a host load connection tracking any more.
