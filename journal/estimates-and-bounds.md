# An estimate is no ceiling

## The problem

A router sent each request to one of four back ends, which all needed one store. The answer said "up to ~68%", and every request failed. Another said "up to ~21 ms slower" where it was 75, since each call began with a login.
Both printed an estimate after "up to". The ranges in the JSON were the same estimate over more paths, so they assumed independence too.

## Options

| option | result |
| --- | --- |
| Drop the words "up to" | The figure still misleads, and an operator needs the worst case |
| Put the rates' intervals through the old arithmetic | Not built. The router would still get 68% |
| Print only bounds | A quiet caller of a busy service gets "up to 100%" for all that is behind that, so rows can't be ranked |
| Both, kept apart | Chosen. The estimate ranks, and the bounds hold |

## The bounds

Paths may be taken by different requests, so their shares add up. One caller's requests may be behind all of its callee's waits, so those pass up whole.
We count them in round trips a second, and divide by the caller's lowest rate once. Ratios at each step would multiply the rates' errors along a chain.
Paths that part and meet would count twice, so the sum is capped by all round trips to what fails. Round a ring the bounds come down from that cap, and so hold after any number of passes.

A call in doubt may stand for any number of round trips, and leaves a slowdown with no ceiling. Where a measured gain is above the count, or requests queue, the measured interval is the ceiling.

A measured share was first its step's ceiling. Four measured quarters then added up to 99%. And an independent tester (a model) changed three calls by a third of the requests into one call by each: the counts stayed, and so did a ceiling of 33%.
Now only the counts give a ceiling. The measured share is printed before it, and still gives the floor, which such a change can leave too high until the next proof.

## The check

`Bounds.HoldTheFiguresOfTracedRequests` makes 500 estates in which each kind of request has its own tree of calls, with rings, repeats and logins. It blurs or hides the rates, and compares every range with the traced figure.
All held, in 17,000 rows. When it was written, in 2,031 the ceiling of the share was under 100% and within half of the truth again.

## Cost

Floors are mostly 0, since no rate shows that a few requests don't make all of the calls. Many outside servers with a few calls each add up their margins: 200 of them give "~50%, up to 100%".

If one of those servers' rates is unknown, the gain is now `?`, where it was "at least ~0.46". That partial sum was no floor: the row is only possible, so none of its calls need be waited for. Nor is it an estimate, since the unknown rate may be any.
