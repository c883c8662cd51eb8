# `helm upgrade` replaced the agents before the servers

State: fixed

**Found by** a tester (a model).

**How it showed.** An upgrade stopped at its first server. Every agent ran the new release, the other two servers couldn't read their records, and no call was listed.

**Cause.** Helm updates the agents' DaemonSet at once, and the servers wait for a hook that runs afterwards.

**Fix.** The hook before an upgrade sets the DaemonSet's strategy to `OnDelete`, and the one after it sets `RollingUpdate` once every server is done. The chart doesn't name the strategy's type, so neither Helm nor Argo CD should put it back.

| option that lost | why |
| --- | --- |
| `OnDelete` in the chart, with a hook that deletes the pods | It writes Kubernetes' rollout again, and `kubectl rollout` stops working |
| Keep the old image with Helm's `lookup` | Argo CD renders without a cluster |

**Left.** An agent's pod that is made while the upgrade stands still, as on a new node, has the new release. After a rollback of a failed upgrade to 0.6.0, the strategy stays `OnDelete` until the next upgrade succeeds.

**Test.** `HooksTest.AgentsKeepTheirPodsUntilEveryServerIsUpgraded`.
