# The injector

**Problem.** Hold a packet for 4 ms, and never over 5, for unmodified services, on any kind of interface. A killed or
frozen agent must strand nothing. Our earlier study showed that a user-space queue fails this, and that an HTB class, put
into debt by a clone of the packet, works. It used a veth line for real interfaces and an IFB for loopback, held only SYNs,
and had no budget. All figures here are from a shared, overloaded machine.

We wrote the wire audit before trusting anything, and it overturned two choices.

## Hooks: filters, links or tcx attachments

A tcx link dies with its process. Packets behind a held reply would then overtake it, so the programs must outlive a kill.
The first version (ba38ce9) used classic filters for that. Its audit showed unheld connections losing runs of packets: 33
retransmissions in 59,002 connections and 25 faults, against 1 in 42,278 with no agent. We put it down to the kernel
deactivating a device's queues while a clsact qdisc is added or removed, at each clean start and stop.

Programs attached to tcx without a link outlive the process too, and need no qdisc. The same run then had 2, on one
connection that the test's veth had reordered. Filters remain for kernels before 6.6, and their qdisc is never removed.
A new agent finds the old programs' IDs in two unused filters on the line, which needs no `CAP_SYS_ADMIN`.

## The line: IFB, veth or macvlan

- IFB takes only packets that have an input interface, so no replies, and its packets skip ingress firewalls. Not built.
- One veth line for everything (up to 9c45040). It strips the route and the conntrack entry, so loopback needed a second
  route lookup, a corrected packet type, and a ban on holding translated connections. Worse, its exit is a per-CPU
  backlog. On four CPUs, 74 of 37,525 held replies were reordered or resent at the server's own interface. On one CPU,
  three audits had shown nothing.
- Chosen: a macvlan (898d72b). Its transmit function calls the lower device's egress hook directly, so the packet returns
  inside the qdisc's run, which only one CPU can be in. None of 37,198 was out of order, and the three loopback
  workarounds went away.

## Lateness

Refusing a host on its worst lateness would refuse every virtual machine: we saw stalls of up to 9 ms, a few in each
four-minute audit, while the 99th percentile of lateness stayed within 0.4 ms. A quantile over holds is no better, because
one stall catches many holds at once, and a refused host has none to measure. So probes cross the real line ten times a
second, lateness is taken per 100 ms, and the hold leaves room for the third worst period in 300. Of 44,016 holds in the last
five audits, 13 were over 5 ms, and the timer probe explained each. At 41,000 connections a second with a load average
near 200, the agent counted 27 of 23,189.

## Priority

The event ring holds about half a second at 40,000 connections a second. At ordinary priority three such runs lost nothing
at a load average near 200, and a fourth, near 500, lost 110,673 of 526,192 records, in three spans that it sealed as
incomplete. A larger ring counts twice in resident memory, which is already near 40 MiB. So the agent now asks for a niceness
of -15. Three more runs lost nothing at a load average near 300; we haven't seen 500 again.

Niceness is no help against real-time tasks, behind which ordinary ones can wait 950 ms. With such clients on three or four cores, three runs lost 3.1, 5.5 and 5.8% of the records.
The agent needs only 2% of a core, so the fault was the buffer, not the work. Real-time priority for the agent would have put it ahead of the services that it watches, and the unit forbids it.
An overflow table in the kernel would have needed merging by time. Instead IPv4 events are cut to 32 or 48 bytes from 72, and the ring is twice as large (6bd8520). It counted twice only because
libbpf maps it twice, so the agent reads it itself. None of twelve runs since, at 36,000 to 44,000 a second, lost a record.

## Wrong guesses, all in the test rig

Each looked like the agent's fault until a run without the agent showed it too, or the cause was removed.

| symptom | cause | change |
| --- | --- | --- |
| a client's FIN resent after 200 ms: 10 retransmissions in 202,257 connections with no agent | the two ends racing on different CPUs | strict tests use one CPU |
| 51 of 37,198 held replies resent, though they left in order | the test's own veth wire reorders between CPUs | one receiving CPU on each end, as a network card has: 0 of 37,496 |
| up to 22 tail-loss probes an audit, on unheld connections | forking the test to restart the agent stalled its client threads. Forking `true` gave 42 in 193,000 | clients in their own process |
