# What must be known before `A depends D` is published

## The problem

In one hour, testers (models) got five false edges from plain programs. The coins were right each time. A hold shows that one message waits for another, and the claim said more than that: that the message was an answer, or that true steps join into a chain.
Each rule had asked whether something spoke against the claim. They now ask what speaks for it.

## What must be known

| | What | How it is known | If it isn't |
| --- | --- | --- | --- |
| 1 | The client's message is a request | It opened its connection, or came after a pause in which the server kept silent, or the process was waiting for it | The row is *unasked*, and its links show no answer |
| 2 | The request can't be complete without the message that waits | Every send of the server's turn follows from the reply, so whichever is the answer waits | The row is *bypassed*, and proves nothing |
| 3 | A message to a broker stands for an answer | All instances are watched, and none has had a request in a day | The mapper drops the evidence |
| 4 | The answer below is the very reply that is awaited above | It is the only or last piece, or sends have never overlapped on its connection | The row is *mingled*, and carries no way |
| 5 | A delay gets from the bottom to the top | No timer and no other call could have ended a lower wait that soon | The upper step counts only if its answer follows at once |
| 6 | Holds don't contradict the witness | Where no sleep could absorb a delay, they have not shown that none passes | The witness doesn't count |

A hold can cause or end a doubt, as when it joins two pieces into one. So a doubt never leaves a trial out, which would let the coin choose its trials. A doubted sham looks held, and a doubted mark looks unheld, and both go against the claim.

## Options that lost

- **The last message as the answer.** It mends the hint, and makes the same false edge for a push after the answer.
- **Telling a hint from an answer by its length.** Protocols with frames of one size would defeat it. It decides only a trace.
- **No link for any piece but the last.** It is simpler, but the coin is on the first piece, so a database whose results come in pieces could never be proved.
- **A list of the ways to cancel a call.** It had already missed two. Any call that is out now limits patience, and the list only decides which of them will never have a row.
- **No edge whose estimated gain is tiny.** Both false chains had such a gain, but so does a true wait on a rare path, and a padded handler with no timeout. Rule 6 takes the evidence at the step where it arises.
- **Consumers named in the briefing.** The mapper would still have had to withdraw their edges, so it decides alone.

## Older evidence

Every stored `waits` and `depends` goes stale and is tested again, and the open tests are dropped. A row stores the absence of each doubt, so the rows of a 0.6.0 agent open with all three and prove nothing. A 0.6.0 detector's evidence has another field's number, and is not read.

## What it costs

The bank ran for 12 minutes on four cores, once before and once after. Other work kept the machine's load at about 130 and 270, so a difference of a few pairs means nothing. No claim was false in either run.

| | 0.6.0 | After |
| --- | --- | --- |
| `depends`, of 89 | 68 | 67 |
| The direct ones, of 34 | 30 | 29 |
| `depends` after 4 and 8 minutes | 42 and 57 | 51 and 62 |
| Pairs with a measured or inferred row | 84 | 86 |

The second run was made before the last small changes to the linker.
In the lab of witnesses, up to 3% of a quiet service's linked rows had a doubt. That was 8% for busy Python threads, and 15 to 45% for a busy gRPC server, whose frames can't all be linked.

On an emulated Linux 6.1, the lab's cells of Node and Go had no false release, with the old hooks or the new. The new ones released 92 and 100% of a quiet service's last calls, and 58 and 66% of a busy one's. Each cell had only 50 or 100 requests.

## The bank on a calm machine

One run of 20 minutes, on five cores that lost 1% of their time, with the programs of 400cb774: 36 of 38 calls, 81 of 89 `depends`, 84 measured or inferred rows, and no false claim or overrun in 2,181 holds. `why` gave the true obstacle for 5 of the 8 missed pairs.
0.6.0's figure of 74 came from a machine that lost 8%, so the two don't show a gain. They do show that the stricter rules leave the aim of 70 met.
