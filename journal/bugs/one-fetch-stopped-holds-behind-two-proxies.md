# One fetch from the outer of two local proxies left a service with no holds

State: fixed

**Found by** an independent tester of the agent (a model), as a cost of [following own calls through two proxies](own-calls-through-a-local-proxy.md).

**How it showed.** Users reach a service through two unlisted nginx on its host, and a monitor checks it. Once it had fetched a page from the outer one, it got no hold in 3,900 requests, and its call was never proved.

**Cause.** From then on each answer of the inner proxy to the outer one was booked as spent on the service. The outer one saved its answers to users, but only the inner one called the service.

**Fix.** A proxy that has saved nothing spends an answer of the proxy that it answered last, or of the one before that. The tester's case has 16 holds on 932 requests, and the call is proved.

We didn't spend the outer proxy's answer when the inner one replies. A proxy that asks a local helper before each call to the service would have spent them all on the helper.

**Tests.** `OwnCallsTest.SoDoThoseThroughTwoProxies` and `AnAnswerOfTheOuterProxyToAnotherPaysForOnlyOneCall`.

**Cost.** One more map in the kernel. A proxy's answer to the service or another proxy takes up to two more look-ups, and its call up to eight more. Behind four or more such proxies, the one fetch still stops holds.
An outer proxy that answers many others by itself now also pays for own calls through the inner one.
