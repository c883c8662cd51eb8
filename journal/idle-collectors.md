# What idle collectors cost

## The problem

For the same 1,500 hosts, 24 collectors took 5.2 times the CPU of three (3.48 and 0.67 cores, on 0.3.1). The target is 1.5 times.
Each asked every peer for its state every 0.3 s, and listed the whole site every 2 s. With 24 that is 1,840 and 276 calls a second.

## What was done

While every peer answers, has caught up and is settled, a collector stretches both periods with the site's size, to 3 s and 8 s at most. That leaves 184 and 69 calls a second. Sites of up to four are unchanged.
Agents and second copies fail over by their own heartbeats. The price is that a large site may learn of a failed peer 3 s later, and so starts its 30 s wait for that peer later.

`bench ingest --seed 1 --sites 1 --rate 2e4 --seconds 20 --saturate-seconds 0 --collectors N`, one run each, on three shared cores: three collectors took 0.45 cores, and 24 took 1.50. That is 3.3 times, so **the target is missed**.
The earlier code's run with 24 failed on those cores, when they were busier, so the gain was not measured side by side.

## The limit, and the next steps

The target leaves each further collector 11 ms of CPU a second, and one now takes 50. We have not profiled the rest. By reading, each collector's second has:

| work | count | a way to cut it |
| --- | --- | --- |
| Empty calls that prove a second copy is possible | Up to 10 | One lasting stream to the peer, in place of a call for each |
| Probes of an idle disk | Up to 5 | None: holds must stop within 2 s of a hang |
| Syncs and calls for batches, which 24 collectors can't group as three do | About 25 and 12 | Give hosts to fewer collectors while the load is low |
| Calls for states and listings | About 10 | Ask only the peers that share its hosts, and send a state only when it has changed |
