# A collector whose only peer died hid stored exports, and the query succeeded

State: fixed

**Found by** a tester (a model), with real processes.

**How it showed.** 250 connections waited on two collectors, and the one that took no exports died. A query listed none and said nothing, until the peer was back.

**Cause.** The assembler stopped while any piece lacked its second copy. And no query asked whether stored flows were overdue, so it was as silent after a taker's death, or while a finisher reached no controller.

**Fix.** The assembler goes on while its own disk takes the pieces and its outbox has room. Its checkpoint still waits for second copies, so the flows are not thinned. A lone finisher likewise goes on to the next run. Each collector's state has the first span whose flows are overdue: its assembler is 20 s behind, sets wait for a template, or an unfinished run has been silent for 7 s. Queries and dry runs then say that flows may be missing.

**Why the query doesn't fail.** Nothing is lost, and the loss of one machine must not refuse the queries of agents' records.

**Test.** `Exporting.WithoutAPeerTheFlowsAreStillListedAfterTheirDelay` and `AQuerySaysThatStoredFlowsAreOverdueUntilAPeerHasJudgedThem`.
