# On a starved machine, a plain server's rule is in doubt

State: closed, as a limit

**How it showed.** `tests/stack/waiting_scene.py` failed twice among the untimed tests, on a loaded machine with 15% steal. The plain Redis's rule was in doubt, and not kept.

**How it was traced.** We ran copies of the scene side by side, stalled their cores, and read the maps and the stored records. Other work shared those cores. The two failures above left no map, so we only take them to have had this cause.

| load | failed |
| --- | --- |
| 3 or 4 copies on 4 cores, stalled for 10 to 17% of the time | 0 of 13 |
| 3 copies on 3 cores, with 6 busy loops, or with 3 and stalls of 7.5% | 0 of 6 |
| 3 copies on 2 cores, stalled for 7.5% | 2 of 3 |
| 4 copies on 4 cores, stalled for 30% | 4 of 4 |

**Cause.** In all six failures the server was `ALONE`, but the client with slow queries was `SERVER_LEADS`, as it was in none of the 20 passing runs. It sends three queries in a row, and has no clients of its own.
When an answer takes longer than the mean gap between its messages, about 80 ms, and the next query follows at once, it has the records of a worker that jumps at a job. So it does when a wait crosses the start of a span, and its length is unknown.
A tenth of the spans is enough. The failures had 3 to 7 such spans of about 24, and the passing runs 0 to 3.

**Wrong guess.** We blamed the server's bets, since a stall ends many silences at once. The plain Redis won in no span of any run, and was ahead in at most 2 of 25.

**Why it stays.** The rule would be kept if a server that is `ALONE` overruled its client's lead. But in one run at 30%, the Redis with a job every 15 s was `ALONE` too: a server with that many messages is judged in only some spans, and its jobs fell in others. Only its worker's lead kept that rule in doubt.
No rule of a server that truly waits was kept in any of the 26 runs, and doubt is the safe side.

**Test.** The scene depends on real delays, so it is now among the timed tests, as `tests/stack/waiting_test.py`. Its workload and assertions are the same. It then passed 4 of 4 with two copies on 4 cores, and once alone with stalls of 15%. It can still fail if the hypervisor takes well over a sixth of its cores' time.
