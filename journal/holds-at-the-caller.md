# Holds at the caller

**Problem.** Only a server's agent held replies, so a managed database or an appliance got no `waits` and no `depends`. With two such hosts among six, blast radii had 21 of 62 true pairs.
Release 0.3.0 had held replies at callers too, and that was removed because the server's agent couldn't count those holds. So the new holds had to come with an argument for each promise.

## The argument

Call a *path* one host's calls to one instance.

1. **One holder.** The catalog says of each host whether it has an agent. If so, that agent holds its instances' exchanges, and no caller does. If not, each caller holds its own paths, and an agent that runs there all the same holds nothing.
   The leader cuts every plan to this, whatever a shard with an older catalog asks. A crash changes no holder, so no exchange is held twice.
2. **The instance's 2%.** Each caller keeps the server's own kind of account, on its own calls. No call is in two accounts. Within a clock minute counts only grow, so if each holder was within 2% at its last hold, the sum is within 2% now.
3. **Not the sliding 60 s.** One caller's old holds can outlast the calls that paid for them while another caller holds. The credit bounds that: in any stretch a caller's address holds at most 2% of its calls, plus four. The promise says so.
4. **The caller's 2% and 5 ms.** The hold is also charged to the instance for which the calling process has answered, as all of its open requests. That account then makes no such hold until those are answered, nor for ten longest requests.
   It makes none while a held request of its own is unanswered, and doesn't hold an answer whose request was open during one. So a request meets one hold by its own agent. [A bug](bugs/a-held-call-delays-any-open-request.md) led to this rule, and has its limits.
5. **A change of holder.** Nobody holds the host's exchanges for 63.4 s: the life of a plan, an account's memory and a second. So no minute of either kind has holds by both.
6. **The coin.** Two accounts have two locks. The caller's is asked before the trial and again after it, for a sham as for a mark, and a refusal voids either.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who is the holder? | The callers, whenever the server's agent is silent | No setting is needed. But each crash of an agent is then two changes of holder, and an agent that is cut off goes on earning from the same requests. A first rollout on ten hosts would also delay calls to all the others |
| | **As the catalog says** | Chosen. It changes only when an operator wants it to |
| How does it change? | The new holder starts with an empty account | Keeps the clock minute with no wait, but needs each agent to know of a change that it may have slept through |
| | A time in the catalog, which agents obey | Rests on every host's clock, and agents of 0.5.0 would ignore it |
| | **The leader waits by its steady clock** | Chosen. The catalog has only the version of the change |
| Which callees does a plan list? | All with no agent, so that accounts earn early | 500 such instances on 1,000 hosts make 30 MB of plans |
| | **Those that a test wants** | Chosen. The first hold comes 50 calls later |
| A process that has answered for no instance | Hold nothing | Loses workers with a metrics port, and PHP behind a Unix socket |
| | **Charge the path alone** | Chosen. It is what the server's agent would have done |
| The record | A new table | Not needed. An outbound channel already had trials, from 0.3.0. Resolving turns them into the server's form, so no test knows who held |

## What the promises don't allow

**A callee that is too quiet.** We had hoped that the caller's budget could pay for holds on a callee with under 50 requests a minute. But the first promise is about the requests as their clients see them, whoever holds. One hold is over 2% of such a minute, so it was not built.

**An address that several instances share,** since the caller can't tell whose 2% it spends. **A router that only forwards** keeps no flows, and holds nothing. A proxy is a caller like any other.

**A name under `outside`** is no service, and has no channel that a test could read. To be proved, it must be listed as a host with `agent: false`.

## Wrong guesses

We took a process that has never answered to be serving no request. An independent tester (a model) ran a server that forks for each connection, whose children make their calls before their only answer, and 3 to 3.8% of its requests were held.
Such a process is now charged like its parent, or like the parent's earlier forks. Test: `HeldCalls.AServiceThatForksForEachRequestPaysToo`.

That forking server then got no edge in seven minutes, where the same code with threads got all of its edges from six holds. We suspected that its holds were lost. A log of the market's bids showed two live tests, and both weak:
0.04 to 0.09 nats for a held request, since a fork takes an uneven few milliseconds, and 0.06 to 0.34 for a held reply, since only the last of six is followed by the answer. At 11 holds a minute that is 5 to 25 minutes.
The threaded server's call was proved by its wait, whose test needs linked threads. We changed nothing, and did not run it to a proof.

At first every new leader waited again for each host that had ever changed holder. A fault run of 330 s with 110 faults then had no hold by any caller, since no leader lasted 63 s. It passed, and showed nothing.
Now a new leader waits only if the catalog was applied in the last ten minutes, and the fault checker starts with the callers holding.

## What it proves

The shop after five minutes, with `yardstick.py shop --minutes 5 --no-agent data1 data2`, on five cores of a loaded machine. The first three columns count edges from other hosts to the services on the data hosts.
The real runs were at different times, on neighbouring commits. Those with agents lost 9 to 10% of their CPU to the hypervisor, and the one without lost 1%, which favours it.

| | `calls` | `waits` | `depends` | All `waits` | False |
| --- | --- | --- | --- | --- | --- |
| Agents everywhere, three runs (one of four minutes) | 20, 20, 20 | 16, 16, 17 | 33, 34, 34 | 33, 33, 33 | not compared |
| No agent on the data hosts, one run | 19 | 15 | 26 | 28 | 0 |
| Simulated, agents everywhere | 19 | 18 | 43 | 37 | not compared |
| Simulated, no agent | 19 | 17 | 33 | 32 | 0 |

So it proves about nine in ten of the waits. The caller's own 2% is the likely limit, since all of its callees and its own trials now share it, and `depends` needs marks at each step.
With the older test of waits, which needed far more marks, the same setting proved only 3.

## Under faults

| `ripplemesh faults --no-agent app-north` | Holds by callers | Changes of holder | Breaches of the budget |
| --- | --- | --- | --- |
| `--seconds 300 --seed 3`: 98 random faults | 78 | 0 | 0 |
| `--isolate containers --holder-seconds 110`, with 16 drills that pause or freeze agents | 116 | 2 | 0 |
| Later, `--holder-seconds 110 --seconds 340 --seed 1`: 175 random faults | 45 | 0 | 0 |
| The same with 16 drills that pause, freeze agents, or stop or split the collectors | 56 | 2 | 1, [at a callee with an agent](bugs/a-burst-waits-behind-one-hold.md) |

No holder changed in the first, most likely because its leaders kept failing. Each of the first two runs broke another promise. The first gave an older revision of the settings once, under a partial cut of the controllers.
The second lacked connections on the hosts whose containers call each other, as 0.5.0 does with no such host.
The later two kept every other promise. In the third, nobody held for that host after its first change, since each new leader begins the minute's wait again.

The simulator doesn't follow which of a caller's requests are open, so it holds more than the kernel.
