# `cause` names a healthy database in calm minutes

State: open

**Found by** `tests/stack/incidents.py bank` on 45e8a4db, in two runs side by side on six cores each. One had `--faults 6 --seed 611`, and the other `--faults 14 --calm 0 --seed 612`.

**What held.** In all 20 faults the culprit came first and stayed first, after 15 to 29 s.

**The wrong answer.** In ten calm minutes, 23 of 287 answers named `crm-db`, where the aim is none. The three that we read rested on the edge from `cms` alone, as in "a reply takes 24 s, usually 1.4 s". The users' median latency was under 20 ms.
So the time is wrong, and so is its past. We guess that a message which gets no answer, such as a goodbye, is paired with a much later reply. That was not checked, and no fix has been tried.

**Perhaps right.** In the second run `rates` was named from the kill of `core-db` onwards, since its calls to that database never resumed. We did not check whether its job had really died. It stood first until each later culprit displaced it.

**Test.** Only that script's calm minutes show it.
