# Why a `depends` edge from links and held replies can be believed

This was written before the test, and is meant to be attacked. It replaces [the argument for the timing tracer](held-replies-argument.md).
The code is `depends/sequels`, `depends/habits`, `depends/way`, `depends/steps`, `analyzer/linked_calls` and `analyzer/chain_tests`.

Testers later broke it in five ways. [What a `depends` needs](what-a-depends-needs.md) has the rules that were added.

## The claim

`A depends D` says that some of A's answers don't leave until D has replied. The null is that a slow D would leave every answer of A's where it is, apart from answers that queue behind the work on D's reply.

## What the kernel gives

For each call whose links lead back to a request, there is a row: when the call left, when its reply came, which answer ended the request, and a witness.
Only what came before the call chooses the request, so the coin on the reply can't. The witness and `closed` look at what came after, so they do see the coin.

A reply's time is that of its first packet, and never the time at which the process read it. A busy loop reads a reply and then sends an unrelated answer, whenever the reply came.
The reply was **due** at that time, less the time for which the kernel held it.

## One step

The score has two levels, "looks unheld" and "looks held". The factor is `exp(sZ)/(1−p+p·exp(s))`, and its mean is at most 1 if **a trial that looks unheld as a sham also does as a mark**.

A sham looks unheld in one of two ways. The hold `h` is drawn before the coin.

1. **At once.** The answer leaves within `h` less 1.06 ms, which allows for a loop that runs its timers early. No link from the reply is needed.
2. **Released.** The kernel saw that nothing but this reply could have let the request go on, and the request woke within `h`. [No timer was due before the answer](timers-and-lateness.md), in this process or, by enough, in those below it.

A mark looks unheld if any call or answer of its request left during the hold, if the hold was cut short, or if it is neither linked to the answer nor followed by it at once.

Under the null:

- In case 1, the answer leaves at the same time, which is within the hold. This rests on the coin alone.
- Case 2 can't arise if the witness is right. **Here the witness carries the argument.** The coin adds only this: a rival timer or input that falls within the hold shows itself, and the mark loses.

The first version had a third way: the next call leaves at once, and its own holds show that the answer waits for it. That was wrong, since a call which starts later need not end later.

No third level is allowed. If an unlinked mark were void instead of lost, chance coincidences would give as many winning marks as prompt shams, and no losses.

## What guards against a wrong witness

A rare wrong witness picks out the very calls that mislead, so no test on those calls alone can be trusted. Each guard is therefore a share of all of the caller's calls to the callee, and comes from earlier spans.

| guard | against |
| --- | --- |
| `kReleased` counts only if a tenth of the calls are linked, and a fifth are closed | background calls that now and then stray into a request |
| and only if at most one reply is ignored for every ten that are linked | answers that another thread flushes, and so often overtake the reply |
| and only if no other call of the request is out and ends before the answer | a best-effort call whose timeout ends before a parallel query does. A reviewer found this on Go and Java |
| No bet is made unless shams look unheld 15 points more often than marks, and 2.5 times as often | a small flaw that would win slowly |
| At least three marks won, no more lost than half of what the shams forecast, and hardly any are missing | any choice of trials that sees the coin |

A witness that is wrong for most calls of a link does give a false edge. In the study's scene, a handler blocks on a needless call, and then flushes a queue that another thread would have flushed later. That thread's timer now spoils the witness.

No proof rests on held requests' answers being later. [That test was built](timers-and-lateness.md), and proved a third as much.

## Kinds of call

Scores are learned for each kind: the callee whose reply the request had last, and whether, when this reply was due, the request had no other call out, had one that ended soon, had one that ended much later, or had been answered.
The coin can't change those. The due time is known only to some tens of microseconds, so the boundaries are blurred by up to 0.5 ms, by a hash of the reply's name.

## Chains

A **way** begins at any call of M's to D, and leads to M's answer. That answer is a reply at M's client, whose own row leads on. A way needs no coin, so unheld traffic finds the chains, and only then are marks asked for.

Each chain of services is one test, with a tally for each step. A step's trial counts only if the way passed every other step: it was prompt there, or linked as most of its kind are, and that kind has a margin. Every step must reach the full threshold.

- If a step doesn't wait, then its coin moves nothing above it, and it came after everything below it. So the coin doesn't choose its own trials, and that step's tally is a valid bet. One such step is enough to stop the edge.
- The steps are won on the same population of ways, and most marks won at each. We take that for a wait from end to end. It is no theorem: two steps could each be awaited in a different half of the ways. Their marks would then lose half of the time, unless the links mislead at both.
- Several ways of one chain can reach one reply, as when M makes two queries. Its coin counts once.

### Steps that can't be held

Nothing is held on a Unix socket, or between a service and itself, and then not between it and any neighbour either, since its injector knows clients only by their addresses. Such an answer hands on the coin of the last call behind it, on the same host and clock. The client's step then bets as above, with its reply due that much earlier.

That needs the hold to have delayed the answer in full. So the coin comes only from a call with no other call beside it and no linked call after it, in a kind that has a margin. A mark that looked unheld below loses above too, and above it must be linked.
A server that sleeps until a tick after its last call still swallows the hold. A false edge then needs its client's unrelated answer to follow that tick, and to be linked to the reply.

One coin may count at two steps. Nothing multiplies the steps, so that is no fault. A server with no calls of its own gives no coin, and its clients' rows stay "traced".

## Answers

The last message of a chain must be an answer, and no push. Pauses and openings show that for single messages. Closed chains show it for a link: half of its rows, and a fifth of all its calls, must have been closed in earlier spans.
Choosing trials by their own `closed` would drop just the marks that lose. So all of such a link's trials count, but a mark wins only if its own message is closed or shown.

A consumer's next message to its broker stands for an answer. A server's background loop looks the same, so this counts only for a service that has taken no request in a day, or since it was first watched.

## Assumed

- The witness is right for most calls of a link.
- Links don't regularly swap two requests of different clients that then wait for the same commit. The way would go to the wrong client, and every step's marks would win.
