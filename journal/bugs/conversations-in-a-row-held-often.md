# Conversations that followed each other within 100 ms were held at 36%

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** Pooled connections ran transactions of 100 statements, with pauses of 2 ms, and began the next after 70 ms. The agent made 91 holds in 250 transactions, and four lost over 5 ms.

**Cause.** There were two ideas of a break. Any pause that broke the pace ended a conversation, but only one of a whole longest request restarted the limits of 10 s and 300 messages. So the connection soon passed for a pool's for good.

**Fix.** Whatever ends a conversation restarts those limits. The same scene then had 3 holds in 248 transactions.

**Cost.** A busy connection whose client hiccups now and then has the same packets. After each hiccup, its next 300 messages or 10 s earn one request.
The simulator models that only up to 120 requests a second on a connection. In one of its scenes, the median width of the gains' intervals rose from under 1.1 to 1.102.
A simulated pool with 400 requests a second earns 43.5 holds a minute, where its test expected 44 to 52. It now expects 42 to 48.

An independent tester of the fix (a model) showed the worst of that cost. Two workers that pause for 30 ms after each 200 requests earned their server no hold in 172 s, where its call had been proved in 40 s. We kept the fix, since holding 36% breaks the budget.

**Test.** `Connection.SoDoConversationsThatOnlyAShortBreakParts`, which was seen to fail without the fix.
