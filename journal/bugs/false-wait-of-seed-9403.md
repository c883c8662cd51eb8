# An answer that leaves just before a reply is taken to wait for it

State: fixed

**Found by** the measurements for 0.3.0, as one false `waits`: `generate --services 400 --hosts 150 --rate 200000 --seed 9403`, simulated with `--seed 9403`, after 2,430 s. Building fc968f7 repeats it to the second.

**How it showed.** The caller makes a call that it doesn't wait for, and answers at about the time of the reply. One prompt test gave 13.3 nats from 380 marks, over 40 minutes.

**Wrong guesses.** It had been put down to a shared process, but the caller has an owner to itself. Then I took it for chance, since six copies of the scene gave nothing in four hours. That ended when my new test of waits gave a false claim of the same
shape, in the third of eight fresh runs (`--rate 40000 --seed 6103`). In both, fewer answers came in the first half millisecond after a mark than after a sham: 0.15 for 0.19, and 0.73 for 0.82.

**Cause.** The kernel times a hold 8 to 58 µs short, so a held reply is placed that much late. Replies are blurred backwards by up to 512 µs, which brings answers from just *before* the reply into the test's window. After a mark about a tenth fewer of them are in it.
The blur makes that leak small, but not zero, and thousands of marks add it up. Small scenes of this shape never gave the claim, probably because the test loses there and gets no more marks. So the cause is shown by a unit test, and for the two runs it is inferred.

**Fix.** A mark's window starts 64 µs earlier than a sham's, so the error can only add answers to it. Races already did that.

**Test.** `Analyzing.AnAnswerThatLeavesJustBeforeTheReplyIsNoWait`, which reaches 115 nats without the fix. With it, seeds 9403 and 6103 and ten fresh ones gave no false claim in an hour each: 17,208 `calls`, their `reaches`, and 5,906 `waits`.

**Cost and limit.** It was not measured alone; `waits` at 15 minutes went from 22.1 to 21.7%, with other changes. An error over 64 µs is still only blurred.
