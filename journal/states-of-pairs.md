# One state for every pair

## The problem

0.5.0 named a true obstacle for 2 of the bank's 76 missed pairs. Its reasons were by service, and were guessed from rates. But what stops a proof is a property of one call, which only the analyzer sees.

## Decisions

- **The analyzer counts each call's rows by what keeps holds from testing them.** The mapper names an obstacle only if it covers most of the calls, and only if the test has stopped or is slow.
- **Open tests are in the map.** The other design was to ask the shard, which is fresher, but a saved map would then explain nothing. Their figures travel with the current rates, so they make no new versions.
- **One function judges a pair,** from its open test, or else from the path with the fewest obstacles. The commands, the API and the page print its words.
- **An obstacle is a name, not a number,** so a later release can add one.
- **An asked test is part of the policy.** That already reaches every shard and survives a failover. It holds two names and an end, so it can't widen anything. Its rules get the whole of the budget, and the instance's others half.
  It also has every service between the two followed, since their chain may be unknown.

## Wrong guesses

- We took "being tested" to need no obstacle. But the faster of two parallel calls is sometimes the slower, so its test goes on, with 24 minutes to go and no hint why. A slow test now names what slows it.
- We expected a pause to stop following at no cost. But calls count as new for only five minutes, so after a longer pause their chains would have been looked for in one span of 16. They now stay new until it ends.

## What was measured

`ripplemap test edge ledger` took 67 s on `tests/stack/depends_scene.py`, whose chain has three steps and a Unix socket. That is one run, and the scene's other pairs were proved about as soon, so it shows that the command works, and not what priority gains.

The funnel counts an obstacle as true only if the estate's description has it at the very call that `why` names.
**The aim of nine in ten was not shown.** Each row is one run of five minutes, and neither is a fair trial:

| | missed pairs | true obstacle | being tested, and gaining | not borne out |
| --- | --- | --- | --- | --- |
| The shop, before slow tests named what slows them | 17 | 0 | 11 | 6 |
| The bank, on three cores with 20% stolen and a load of 350 | 89 | 59 | 2 | 28 |

Five of the shop's six were being tested and had no evidence yet. The bank's hosts rested or were refused for 79% of the time, so it proved nothing at all, and most of its true obstacles say just that.
Many of its 28 are `unlinked` or `short-holds`, which a description can't bear out, and which may be true on so starved a machine. A consumer's wait for its queue was called `unlinked`, since only a proved call shows who leads.

## The thread hooks

No thread is followed during a pause, or for an exempt service. A new call is followed for 5 minutes in place of 20. A chain with a step that has never had a trial is followed for 2 minutes in 16, and a pair's rarer chains not at all.
So an exempt service has no traced rows any more. The hooks' share of the first hour was not measured again, and is probably still high, since rare chains need every row.
