# A chain's gain ignored a change in its last step

State: fixed

**Found by** an independent tester that checked a record of requests against the map (a model).

**How it showed.** `web` waits for `api`, which waits for `db`. Four minutes after `api` stopped calling `db`, the gain of `web` on `db` was still about 1. After `api` began to call it three times, `gain_high` was 2.08.

**Cause.** Only the service's own calls were compared from stretch to stretch. A service without requests also logs nothing, so nothing more was measured.

**Fix.** The dependency's requests for each of the service's are compared too, if a quarter of them or more come by way of its callees. If complete records have no chain of calls for as long as the proof took, and at least two minutes, the gain becomes 0.

**Cost.** A change in the dependency's other traffic can start the measurement again, which widens the interval for a while. A last step with a smaller share is still followed only by pulses.

**Test.** `Gains.FollowAChangeInTheLastStepOfAChain`, which was seen to fail.
