# A stranger became a client by sending to a group

State: partly fixed

**Found by** an independent tester of a fix (a model). The case was rebuilt from the finder's summary.

**How it showed.** A service answered multicast requests, and its rules dropped a stranger's. The next rules admitted the stranger at the group. It was answered, and then got in at the host's own address. The rules after those had it as a full client.

**Cause.** No hook shows whether a datagram to a group passed the firewall, so [every recorded sender was admitted there](reply-from-another-address.md), as a feed that gets no answer. But it had got none only because it was dropped.
The rules also took the answer for a question of the service's, whose replies may pass.

**Fix.** The map's `replying_ports` now include those on which an agent saw a reply to a group's sender. An unanswered sender is not admitted there, just as at an exporter's port that replies.
Where one is still admitted, a datagram to it opens nothing, unless the map shows a call to it from a host inside.

**Rejected.** Admitting no unanswered sender cuts every one-way feed. Dropping the answer in the rules makes the service's `sendto` fail. Counting no answered sender as a client puts true ones behind a `#` in the review list.

**Still open.** If the port has answered no such sender in 8 days, the stranger's records are those of a true feed (`KnownIssue.AStrangerIsAdmittedAtAGroupThatHasAnsweredNobody`). So they are with an exporter, which can't match an answer with a request to a group.
The stranger is admitted at the group with a warning, and an answer makes it a client of the next rules.

**Tests.** `Resolve.ARequestToAGroupIsAnsweredIfItsPortRepliedToItsSender`, `Sighting.SoIsAPortThatAnswersOne`, `PerimeterTest.ButNotIfAnAgentSawThePortAnswerTheGroupsOtherSenders`, and on real nftables `test_an_answer_to_a_groups_sender_does_not_let_it_in`.

**Cost.** A true one-way sender needs a reviewed line if the port replies to another of the group's senders, even to a unicast request, or an exporter beside the agent saw it reply to anyone. The answer and the dry run show it as blocked.
An unrecorded call from the guarded port to a group's sender gets no reply. A span with a request to a group takes one more pass over its channels; not measured.
