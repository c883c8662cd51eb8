# The losing marks of a step over a Unix socket went missing

State: fixed

**Found by** switching off the rule that makes a mark lose. Every test of a false scene then failed, except the one for Unix sockets.

**Cause.** Requests were judged in the order of their answers, on the assumption that a server answers before its client does. That is true only if the client waits, which is the very thing under test.
A client that answered during the hold was judged before the server had handed on its coin, so that mark was no trial. The check for missing marks stopped the false edge in the test, but marks that won by chance could have made up the count.

A second case came from reading the code with that in mind: a mark that lost below the socket also failed the step above, so its way was dropped and neither loss counted.

**Fix.** A request is judged after every request whose answer it got, and a mark that lost below no longer stops its way above.

**Test.** `Chains.AnAnswerThatKeepsStepWithAUnixServerIsExposedByHoldsBehindIt` now needs the bet to be lost, as does `AMarkThatLosesBehindAUnixSocketCountsAgainstTheChain`.
