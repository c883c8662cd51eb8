# A trial missed a busy UDP client

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** About half of the trials noted nobody. The real rules let the client go on, and cut it when it restarted.

**Cause.** An answer that was pending at the load was taken for the service's own request, so the client's requests passed as replies for ever.

**Fix.** A datagram to a recorded client that is cut opens nothing, unless the service also calls that address. A trial treats every ephemeral port so, since it must find unrecorded clients. The real rules can't: they would cut the replies of servers on high ports. An unrecorded client with a low port can still be missed.

**Cost.** A trial may note the replies of an unrecorded server on a high port.

**Test.** `RulesTest.test_an_answer_that_was_pending_does_not_pass_for_a_request` and `test_a_trial_takes_no_answer_to_an_unrecorded_client_for_a_request`.
