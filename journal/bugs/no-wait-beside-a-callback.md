# `no-wait` for a service whose every answer waits for a callback

State: fixed

**Found by** a tester (a model), three times on Node servers.

**How it showed.** `web` answered when `render` called back, and ignored the later reply. With `render` 200 ms slower, every user waited 200 ms more, and the pair was `no-wait`.

**Cause.** Nothing asked what did release the answer.

**Fix.** A call is no longer ruled out if calls lead back from its callee, or if requests end with other inputs more often than by chance. [The rules](../what-no-wait-must-know.md) have the cost. A map of the earlier verdicts is drawn again after an upgrade.

**Tests.** `Forgetful.NorRequestsThatEndWithACallback`, `States.ACallbackMayCarryAWait` and `States.SoMayACallbackThroughSuchARelay`.
