# The outside check failed programs that kept their promises

State: partly fixed

**Found by** running it on the round's fixes (a model). Every run failed, and one after an upgrade from 0.4.0 had 235 breaches.

**Cause and fix.** No breach that we traced was the new release's. We changed these judgments after seeing them fail, so they deserve a second reader.

| Breach | Cause | Now |
| --- | --- | --- |
| No pulse of five holds | That was its sign that pulses had run, but a client is now promised at most four | It demands more runs of four held calls in a row than single trials can explain. One run had 66, where they explain 14 |
| 221 records were gone | All were of the kind `open`, from while 0.4.0's command printed lines with a count of 0 | Such a line is no record. None has gone since |
| 19 holds after an agent lost its counts | They came after the promised minute. A slow stop had stretched the fault's fixed sleeps to 65 s | It judges exactly 60 s, where it meant to judge 59 |
| Four exports uncounted in a crash loop | They were counted, but it asked the process that had died | It asks the next one that lived |
| Eight more | It took a killed process for a listener, since the port was still open. 0.4.0 had saved no numbers to count from | A killed process is down |
| A client almost five holds ahead, a rule called kept, and two wrong blast radii | 0.4.0 itself did these, before its upgrade | These three judgments begin at a node's upgrade |
| The restore could not be compared | 0.4.0 had proved no edge on starved cores | The upgrade waits for a `depends` edge |

One limit became stricter: a client could be 5.5 holds ahead, and now only the promised four. The most seen was 3.98.

**Not traced.** That first run also had six wrong figures of `health`, and a detector that found no leader for a minute. Its cores were overloaded, and its record of the calls was not kept. Neither came back.

**Runs,** at `--scale 0.1 --seed 1` on four cores, beside compilers:

| Run | Result |
| --- | --- |
| An upgrade and 49 faults, on `024b365d` | **Failed,** with six breaches that are in the table above. The mended judges of holds and exports pass its history |
| An upgrade and three faults, on `4ac14634` | **Failed,** with 26 that are in the table above. The mended check passes its history |
| Five faults and the loss of a site, on `4ac14634` | No promise was broken, but it **failed** as it saw no full pulse. There were hardly any pulses after its first minute, and we have not found out why |

A fresh run of the second was stopped when the shared machine ran out of threads. No run with all faults has passed in one piece yet.

**Broken builds.** Each of these flaws of `tools/broken_builds.py` was built, and run with one fault.

| Flaw | What the check said |
| --- | --- |
| `unsynced-records`: collectors never sync | After a power cut, the last query of acknowledged records was refused |
| `batches-forgotten`: a start forgets one host's newest batches | Records that had been shown were gone, 140 times |
| `one-export-deleted`: one record of each exporter is dropped uncounted | Part of a message was missing, 10 times |
| `pulses-run-ahead`: pulses ignore a client's credit | A client was 4.56 holds ahead, which the old limit would have passed |

The tool called the second and third missed, since we had given it the wrong words to look for. It now has those that the check printed. The third first dropped each exporter's 200th message's last record, and the run sent only 155.
The tool's other eight flaws for this check fit the sources, but have not been run.
