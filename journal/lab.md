# The lab: real processes that leave nothing behind

`ripplemesh run` has to start hundreds of processes and namespaces as root, share the machine with other runs, and
clean up however it ends. The figures here are from a 32-core virtual machine that was busy with other work.

## Cleaning up

The usual way is named namespaces with a unique prefix, a signal handler, and a sweep for what earlier runs left. That
cannot cover `kill -9`, and a sweep can hit another run. Instead the run forks into new PID, mount and network
namespaces, with a private `/run`. `ip netns` then works as usual inside, names can't collide, and there is no clean-up
code for processes or networks at all: when process 1 dies the kernel does it. The price is `ripplemesh exec`, since
nothing is visible from outside.

## Round trips without netem

The kernel had neither netem nor fq. HTB lanes, which the injector uses, hold one packet each and so can't carry a
stream. A router with a TUN device for each direction of each link, and a thread that gives packets back late, is 60
lines. Routing instead of bridging also made partitions one kind of rule (`blackhole`), silent and one-way if wanted.
A call over a 6 ms link with 0.5 ms of work and a 0.7 ms nested call took 13.8 ms: two round trips and 0.6 ms of overhead.

## Ports

40,000 connections a second from one address run through the ephemeral ports in under a second, so TIME_WAIT can't be
allowed. Giving clients many source addresses would tell the system who called. The caller therefore ends each
connection with a reset. With one instance taking 39,700 connections a second there were no retransmissions and no failed
calls; a 90 s run of `meshes/hot.json` under the agents had none in 4,685,036 connections.

One thread was not enough: an end of a call cost about 80 µs of CPU here. Busy processes get several event loops on
one port, and share their workers through a lock.

## Scripts

Each process reads a small binary script with only its own steps and callees, not the mesh file. A process is 4 MiB
resident, and 4,740 of them ran at once in a mesh of 1,500 services.

## Wrong clocks

Time namespaces don't cover `CLOCK_REALTIME`. Changing it for the whole process would also move gRPC's deadlines, which
go to the kernel as absolute times, so the preloaded library answers wrongly only when its caller is the program itself.
Coarse timestamps can't be made by rounding the clock, because the agent stamps packets in the kernel and only reads the
clock to convert. The agent rounds to what `clock_getres` says, and the library changes that.

## Counting the records

The processes count the connections that they open, and the run reads every record back from the collectors. The two
counts share no code, and one lost or doubled record shows.
They were equal in every run but three, all on a saturated machine with thousands of failed calls. In two, calls that
failed before sending anything were still counted, and one of those had 15 incomplete host spans. In the third the
collectors held 112 more than the 2,680,326 counted, for a reason not found.

Retransmissions are counted too, because TCP hides lost packets. An early agent lost every packet that it held on loopback. Nothing
failed outright, since TCP sent them again, but the traps mesh showed 7,633 retransmitted segments in six minutes and
stalled at 62 of 111 due edges. With the fault fixed it was 37 in ten minutes, and 81 edges.

## Waking on time

Under load, a stand-in service should not wait for a core. Mean time of the demo's `shoppers → gateway` call, two 6 s runs
each, at a load average of about 45:

| scheduling | ms |
| --- | --- |
| nice -10 | 2.85, 2.72 |
| nice -10 and 100 µs turns (`sched_setattr`) | 2.54, 2.76 |
| `SCHED_FIFO` | 2.32, 2.30 |

Real-time priority is fastest, but a closed-loop client could then starve the agent on a small machine. Short turns were
within the noise. The processes use plain `nice`.

That comparison had a flaw, found later: each process leads a session of its own, and a kernel with autogroups shares cores
by session, so `nice` did nothing there. Keeping them all in the caller's session was tried (commit dad53c7) and was far
worse. At a load average of 350, the services of `meshes/hot.json` got 0.2 cores in all where they need 5, and most
calls failed. They have their own sessions again.

## Starting together

The start of the traffic was first guessed at 25 ms for each process. On a loaded machine half of 12,000 processes were
running when most of that time had gone. Now each says when it listens, and waits on a file lock for the start. All 4,000 services
of a Kestrel-shaped mesh have not been run on one machine: beside other work, they used up its 32,768 process IDs.

## Runs with the first build of 0.3.0

Each is one run on a loaded 32-core AMD EPYC virtual machine, so the times are upper bounds. None had a failed call or a false claim.

| run | result |
| --- | --- |
| `scripts/demo`, whose calls are mostly pooled | All 21 calls in 42 s, and 19 of 20 waits in 120 s |
| `demo.json --seconds 120 --placebo` | No claim, from 1,632 marks |
| `hot.json`, with a service at 40,000 new connections a second | The call that 1 request in 1,000 makes was proved in 102 s. The processes took 17 cores, and Ripplemap 0.9 |
| `demo.json` without its pools, `--seconds 170 --upgrade-from` 0.2.0 | All 36 edges were kept, and no version went back. The 8 agents' restarts left 15 spans marked incomplete |
