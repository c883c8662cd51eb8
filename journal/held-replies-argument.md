# Why a `depends` edge from held replies can be believed

This is written to be attacked. Most `depends` edges rest on this test, and the others on [pulses](pulses-argument.md), which now need it for their first step.
[held-replies.md](held-replies.md) has the measurements, and what failed. The code is `pulse/tracer`, `pulse/held_answer`, `pulse/steps` and `analyzer/prompt_bets`.

## The experiment

D's injector flips a coin for one reply to A, and a mark holds it for h, which is 1 to 2.75 ms and is drawn before the flip. A's detector finds the reply by its name. Its arrival, less the time for which the kernel held it, is when it was **due**.

The request and its call had both begun before the flip. So the coin can't move the arrival, the call or the crowd, and all times come from A's clock. Flux, phase, moved calls and clock error, which pulses must guard against, don't arise.

## The trace

The detector guesses which input (an arrival or a reply) set off each output (a call or an answer), from the gaps and from what followed what in earlier spans. That gives a tree for each request. A trial counts only if its call lies in the tree of a request that was still open.
That part of the trace reads only what came before the call, so it can't see the coin.

A reply is **prompt** for h if the tree leads from it to the answer, and

- the next output follows within h less 1.06 ms, since a reply can wake a loop and hasten its timers by a millisecond;
- each later gap, up to the answer, is under h, whatever the later calls last;
- no later step has a **rival**: another input in the 2.9 ms before it that set nothing off;
- holds on each later callee's own replies have mostly stopped the work. If they can't be made, no gap since the arrival may be over 4 ms.

## The bet

A sham scores low if its reply is prompt, and else high. A mark scores low if

1. while it was held, any output of its request left, or any other call that the reply might have been given; or
2. the reply, or a call that follows from it, ended in the 2.9 ms after the answer, or after another call that it usually sets off. If the reply isn't prompt, 25 ms count, and so does a call that may have been given to another input.

The factor is the usual `exp(sZ)/(1−p+p·exp(s))`. Its mean is at most 1 if, trial by trial, **a low sham implies a low mark**. Null: the answer would leave at the same time.

- *The next output doesn't wait for the reply.* It then comes within the hold, which is case 1.
- *It does, but it is background work.* That chain had ended under h before the request's next step, and now ends h later, which is case 2.
- *The background work gets ahead of the request in a queue.* That delays the answer, but not the start of the request's own call to the queue. If the trace leads through that call, it is case 1, and otherwise the sham isn't prompt.

The size of a score depends on the call's kind: the crowd at its start, and whether a sibling was still out. A hold can change the second, so a low mark gets the lower of the two scores.

This is not a theorem about the tracer, whose guesses after the reply do see the coin. Two things keep a small flaw from growing into an edge. No bet is made unless marks and shams should differ in 15% of the trials.
And the marks must agree: at least three are high, low ones are at most half as common as among shams, and four fifths of those that the shams' number forecasts were counted.

## Chains

This section describes the first design, which [real holds at each step](testing-each-step.md) have replaced.

B's detector sends each such trial, with the name of B's answer, to the host that got that answer. That host treats it as a trial on its own reply, which was due as much earlier as the hold lasted, and sends it on. So one coin is followed up one request, for five steps at most.
A sham is low if it was prompt at every step, and a mark if it was low at any. If some step doesn't wait, the first such step makes the mark low.

A step below may have swallowed the hold at a commit, or made a whole tick of it. So a relayed reply's due time is checked, and not assumed:

- Whatever doesn't wait for the reply keeps its distance from the call's start, or from one of the request's last three other inputs since then. So if shams are prompt without a wait, they come at a sharp distance from one of those, and so does a swallowed mark.
  A mark is low if a third of the last 16 prompt shams from its origin came within 0.6 ms of its own distance from one of them.
- A mark that isn't prompt is low if, while its call was out, the request made another call, or a call left that nothing explains.
- The trial counts only where holds on that callee's own replies stop the work, or can't be made. A sham with a rival at that step is high.

A trace that mistakes one request for another gives the trial to the wrong client. Without later calls the mark shows that, but a later commit hides it. So a sham with later calls is high if another request could have made the call,
or if another was open and some later reply came within a millisecond of another thread's. The same holds for the first step where services share a process.
The commit may also lie below the mistake. So a trial that has passed later calls at any step is dropped wherever another request could have made its call, or overlapped it on its connection.
Where requests overlap on a connection, a hold can make another's answer pass for this one. Such a mark is relayed as low, unless it is prompt.

## Assumed

- A call that nobody waits for doesn't end at the same tick as a timer that the answer waits for, within 2 ms, where the same callee is also waited for or is too quiet to hold. If the answer waits for that tick through a call, that call's reply is a rival.
- A hold doesn't make a later background call last much longer, in lockstep, as by putting it behind slow work.
- Replies on one connection come in the order that is guessed. A wrong guess gives the trial to another call to the same callee.

## The first step of a route of pulses

Where answers don't follow promptly, the mapper asks for a second bet, on the time from when the reply was due to the answers that were open, less later calls. Its null is only that the hold changes nothing.
A job that goes on to a queue can win it, so it proves no edge. A route needs 6 nats of either bet on its first callee. At 10 nats, a direct route needs no check and no control.
