# `no-wait` while every answer waits through an unlisted balancer

State: fixed

**Found by** a tester (a model), twice with HAProxy.

**How it showed.** `web` waited for `api` through the balancer, and also sent it a forgotten call directly. The blast radius named `web` as a suspect, and yet gave it "no delay passed".

**Cause.** A row's basis and a pair's state came from the known calls alone.

**Fix.** [Both now ask for the suspected paths](../what-no-wait-must-know.md), as a rule does. That takes two more searches, for a question that has such a row.

**Tests.** `States.SoMayARelayThatTheCatalogLacks` and `States.SoMayACallThatIsDeclaredAsNeeded`.
