# A hint passed for the answer

State: fixed

**Found by** a tester (a model).

**How it showed.** A Node server awaited its database, and meanwhile sent "103 Early Hints" if an optional call's reply had come. The map said that it depends on that call. With the call 200 ms slower, the pages took 13.2 ms, as before.

**Cause.** The first send after a request was its answer. The holds were right that this message waits.

**Fix.** Packets can't tell a hint before the answer from a push after it. So a reply proves a wait only if every send of the turn follows from it, and its row is otherwise *bypassed*.
The test of `waits` from packets alone had the same fault. A message after which the server goes on now counts against a mark there, and never for a sham.

**What failed.** Taking the last message for the answer would prove the database, and would be just as wrong for a push. That wait is now traced, and not proved.
At first a later send needed a fresh ground. Busy Python threads send a head and a body milliseconds apart, and lost half of their rows, so a handler that blocked for the reply now needs none.
A send with the length of a TLS alert was at first passed over, but the answer of the testers' HTTP/2 server has just that length. It now counts if it follows from another reply.

**Cost.** Two HTTP/2 requests that come in one packet look just like a hint and its page. The one that is answered first proves nothing, unless such requests also come alone.
It is traced if, in one of its connection's last eight turns, both answers had one length and the request had another. That is a guess, which a hint as long as its answer defeats, so no edge rests on it.

**A gap, mended.** Once a send seemed to have filled its socket, every later one counted as its rest. A tester (a model) had Node stream an optional block of 20 kB, and got the false edge again. A send that follows from another reply is now never such a rest (`TurnTest.ButWhatFollowsFromAnotherReplyBypassesEvenSuchAPart`). A large early part whose page ends on a timer, or after work, still passes for the answer.

**What is left.** A last message that comes seconds later is seen only after the rows have left. Once that has happened, the process's rows count only when the client has spoken again or has closed, for ten minutes. The first such rows still count.

**Tests.** `TurnTest.AHintIsBypassedByTheMessageAfterIt` and the nine after it, `Chains.NorIsAHintThatTheRestOfTheAnswerBypasses` and `Analyzing.AMessageAfterWhichTheServerGoesOnProvesNoWait`.
