# Finding an incident's cause

## Problem

With one database frozen, 74% of a real estate's requests failed. `health` showed no refusal, since a frozen server's kernel still accepts and acknowledges. The edge's pool filled, so its rate fell to nothing and it sank to row 15. Its latency was "unknown", as that of many healthy edges is.

## Counting what gets no answer

A *wait* runs from a client's message to its server's next. It needs no pairing, so it exists for HTTP/2 and logins too. `Pairing` already kept each connection's last speaker, so the count added no lookup. The hard part was to tell a request that hangs from a goodbye, which takes the end of the connection. Only the last option was built.

| option | why not, or why |
| --- | --- |
| The detector's samples alone | A busy channel ships only the start of each span. The requests that fill a pool are mostly sent later, and then nothing more is sent |
| The census of open sockets | It has no container's sockets |
| `tcp_info`'s times of the last data | They are in ticks, so a query that follows a reply at once ties with it |
| Walking the kernel's table of flows | Exact, but the table has no ports, and UDP fills it: about 10 ms for each span, by arithmetic |
| **The agent ships the ports that ended unanswered** | The kernel already reports each FIN, so no BPF changed. A healthy host ships almost nothing |

The first version kept one bit for each hash of the ports, and [left ghosts](bugs/cause-named-healthy-services.md).

## Where the past is kept

The day's sums of `health` would not do. An hour's hang lifts a mean of 2 ms to hundreds, its periods are 30 s long, and it is unknown while any calling host is silent.
Keeping the past at the detector would send nothing in calm times, but a detector that restarted in an incident would learn it as usual. So hosts send a small window every 10 s, and each shard keeps a mean of each edge's calm windows.
It is saved in a new field of format 2, which 0.5.0 ignores, so either release opens the other's.

Waits are compared as histograms, because one pause of a garbage collector moves a mean. Changes of 4 to 16 ms are *slight*. They can account for a change above them, but name nobody by themselves.

## Going down

"The deepest service that changed" fails when a starved service makes its calls in bursts, and its callees get a little slower. Comparing the added time fails the other way, since a queue for three workers turns 100 ms below into seconds above.
So a call accounts for its caller if it adds a third of the caller's added waiting, or keeps half a worker more waiting.

A frozen consumer, a dead entry point and a dead server on a Unix socket make no call fail. They are found as the top of a region whose calls have stopped, and rank after all other causes.

## The shop

`tests/stack/incidents.py shop`. A fault counts if the culprit comes first within 60 s and stays first for 10 s. *Lag* adds 100 ms to each packet, and *starve* stops a service for 200 ms in each 250.

| run | found | time | calm |
| --- | --- | --- | --- |
| Five cores, 3 chosen faults | 3 | 19 to 22 s | nobody, in 8 answers |
| Two cores at 0.6 of the load, 18 drawn faults | 16 | 15 to 31 s | nobody, in 22 answers |

Both were of the first build. What they showed:

- **Lag at Redis blamed a Node client.** Its requests overlap on one connection, so they shared waits, and 103 ms counted as 41 ms for half as many. The added waiting is now reckoned for each request.
- **A frozen NATS is blamed on its consumer.** Publishers get no answers anyway, and a window doesn't say whether the consumer's connection is still open. [Both are now named](bugs/cause-chose-between-equal-suspects.md).
- **A failure outlived its incident** on edges that call rarely, by up to ten minutes. Silence now prolongs a failure only on a steady edge, and only while the server answers nobody else.

## The bank

**The target, 18 of 20 faults and ten calm minutes, is not shown.** The hypervisor took 25 to 48% of the machine's CPU through both attempts, and neither was finished. No rule was changed for either.

| run | calm | faults |
| --- | --- | --- |
| Five cores | Nobody for 156 s. Then the stealing began, the users' median rose from 22 ms to over 200, and 111 of 189 answers named slow services | A frozen memcached came first. A killed uWSGI came sixth, behind the slow services. The run was then ended |
| Two cores, 0.3 of the load, with the later fixes | Nobody in 153 answers over ten minutes. But it had learnt a starved estate's waits of seconds, so that shows little | The same two came first, after 16 and 24 s. Then the trial's own probe timed out |

The first run shows two real limits. A starved machine gives a list of its services, and not the machine. A service that has only stopped ranks below every slow one.

## Cost

No BPF program changed. In the agent's process, callgrind counted these instructions for each request of a busy, timed channel, over a million made-up requests:

| | on a pool | on new connections |
| --- | --- | --- |
| Before | 1,436 | 1,886 |
| With the counts | 1,464 | 1,980 |
| With tags in `LastSpeakers`, no logarithm for a latency's bucket, and two calls fewer for each message | 1,375 | 1,875 |

With 40,000 made-up services and 199,000 edges in one shard, on a busy core, taking in and judging a window cost 0.65 s for each 10 s. The past took at most 174 MB, and 8 MB when saved.
An answer took 15 ms in calm, and 0.5 to 0.7 s when all callers of the busiest service hung. Those runs were of the library, and no cluster of that size was asked.
