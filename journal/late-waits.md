# When a moved answer is no wait

## The problem

A scene got a false `waits` published in 50 s. A background job in a's process sets off a request to a, calls b, and then takes q's only worker just before the request needs it. Holding b's reply really does delay a's answer.
The wrong assumption was that **a call that goes out during a request is that request's**.

## One case needs no assumption

Until a hold is over, the held work has done nothing, so it can't have got in anyone's way. An answer that would have come within that time moves only if it waits for the reply. That is the *prompt* reading of a law: the part of it that
stands out before the hold's length.

## Options for the later answers

All figures are the share of `waits` found, on the capped mesh with seed 11 of [quiet-services.md](quiet-services.md), one run each.

| a late answer counts | 15 minutes | 1 hour | 4 hours | the scene |
| --- | --- | --- | --- | --- |
| always | 27.2% | 34.4% | 40.9% | false |
| never | 20.2% | 25.9% | 30.6% | right |
| if holding requests moves the call, by a second e-value in the same claim | 23.9% | 30.1% | 36.6% | right |

The third looked cheap and was not. It blocked the clearest waits: a last database call and then 2 ms of work stood at 748 nats, while its lag from the request was 64 ms wide and gave 0.0002 nats a mark.

**Chosen: follow the request hop by hop.** A call is made for requests if they move it, or if the reply to another such call does. Each hop is sharp, so it takes two or three marks. It checks an assumption and is no claim, so each
analyzer does it alone, at 8 nats, and the ledger needs no rule. On both meshes, with four runs each, it gave 42.2% after an hour against 43.6% with no check. That pair also differed in the filter for bursts of calls.

Others were thought through and not built:

| idea | why not |
| --- | --- |
| Any input that moves the call will do | The job's own earlier call is such an input. That variant is `job-goes-on-from-poke` |
| Subtract the last exchange's latency from the answer's time | An unrelated answer adopts a job's reply by chance, which is a false wait with no queue at all |
| B's reply moves a call to C, and the answers wait for C | A job that calls B and then C, beside handlers that call C, is an ordinary set-up |
| Check passively that requests come at random | It must tell a job's call-back from a client's repeats, and on a busy service it loses the race with the false proof |

All three scenes (`job-ahead-in-queue`, `job-goes-on-from-poke`, `job-on-same-timer`) get a false `waits` within 160 s without the check, and none in an hour with it.

## The second attempt

An independent attempt fooled that design in four more scenes.

| scene | the wrong assumption | the mend |
| --- | --- | --- |
| Handlers log to b without waiting, and a job calls b and then takes the worker. Independent traffic, false after 3,205 s; in step, after 375 s | Some calls that are made for requests vouch for all | Both tests must show that *most* move. If most calls are made for requests, and most replies move an answer, then some request waits |
| The first scene with lags under 1.5 ms | An answer that is missing from its usual place was held. It may have overtaken the job, and come early | The prompt law is flat up to its peak |
| An unwaited call's next handshake turn takes the worker, all within 1 ms | The same | Replies with a sequel are left out of prompt waits too |

"Most" is a bet without the two small stakes. Scaling the scores by four instead looked the same and was not: scores are clipped at 8, so a sharp test then passed with a third of the answers moving, and one scene stayed false.

A third attempt showed that a trial with no output in the law's window loses nothing, so the two tests could pass on different halves of the calls. Each law must now cover three quarters of them; 0.6 left one scene with independent traffic false.
The share of `waits` at 15 minutes went from 33.9% to 33.0% with "most", and to 32.3% with the cover.

## What is left

"Most" is a drift and not a bound. Where a job in step makes half of the calls, and the handlers make the other half without waiting, four marks in a row on the job's replies pass the test. That happens in about one such scene in eight.
A valid bet against "half move" gains at most 0.69 nats a mark, and a quarter as fast on wide lags. It is the next thing to try.

A service that is too quiet to be held gets only prompt waits. A handler that starts background work of its own, which then always gets ahead of it in a queue, still looks like a wait; the stand-in can express that only as a repeated
call, which is handled. Killing the callee would not fail such a request.
