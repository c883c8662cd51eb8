# Pulses in the kernel

## Problem

Pulses existed only in the simulator, which let a marked slot hold any number of requests at once. The real line had one lane for each length, so three for pulses. A lane times one hold and then rests as long.
It could therefore hold three requests of a burst, and about 12 in a slot. Evidence falls with the square of the share that is held.

## The line

| option | verdict |
| --- | --- |
| `fq` or `netem`, which time each packet | Not built. Our kernel has neither, and a follower that the budget doesn't cover must be able to end a hold early |
| A lane for each request | Not built. A lane is a network device, and a burst of 80 would need 80 |
| **16 lanes, and up to eight requests in one** | Chosen. A request may join a lane that another has just taken, through the path that followers already had |

Each request takes the lane whose remaining time is nearest to the coin's length, and prefers a longer one. Riding wins over a lane of its own if it comes within 0.1 ms. Each rider's seat travels in the packet's tag,
so each gets its own timed release. Eight seats leave half of a lane's queue for followers. With the shared C, a burst of 80 and a slot at 2,000 requests a second are held whole. On the real line we ran a burst of 48,
as requests and as SYNs, and all were held with no retransmission.

The simulator now runs the same choice of lanes, so its holds have the real line's lengths.

## One rule for a connection

The simulator gave a connection up to 5 ms of a pulse's holds in any longest request T. The docs promise that a request is held once if it lasts under 10 T, and two pulses 200 ms apart would have broken that.
A connection now rests after a pulse's hold as after any other. That deleted `held_us`, `held_counts_until` and `paid_until`. It leaves the busiest connections unpaid first. We did not measure its cost by itself.

## Taking part

An instance took part if it could pay for twice an average slot. For bursts that is far too little, so it now asks for the largest number of connections that a slot has lately had, up to a third of a minute's budget.
A host with late timers makes fewer trials. It sits out slots by their number, so that all such hosts skip the same ones.

An order names its first span. If a plan comes late, an instance's log shows two coins, and the span has no trials. We first meant to latch an order for each span in the kernel, but two pods on one host could still have differed.

## What went wrong

- Linux 6.1's verifier gave up on the search through 16 lanes inside the account's lock, at a million instructions. The search now runs outside it, one function call for each lane, and is tried three times since CPUs race.
  The deepest chain of calls is at exactly 512 bytes of stack.
- `PulserEnters` took any earlier slot for a clock that was set back, and ended the present pulse. On several CPUs a request from just before the turn of a slot does that too. The slot before is now passed over.
- The first audit of the wire with pulses waited in vain for holds on replies. Pulses had used up the client's credit, which is also what they cost `calls`: see [sharing-the-budget.md](sharing-the-budget.md).

## The audits

The wire audit knew a hold by its primers, so it saw no rider. It now counts each new connection that leaves a lane behind a held packet, unless it comes through repeatedly, as the copies that end an overdue hold do.

With pulses on, `ripplemesh faults --seconds 60 --seed 1` kept every promise through 32 faults, and its longest hold took 2.9 ms. The agent's own audit of pulses passed twice. It failed once, when three timed tests shared
its one CPU at a load of over 300, as did the audit of single trials. That run's report was not kept.

The fault checker allowed a client eight holds above its 2%, and one honest pulse may have 40. It now allows eight picks, where a client's requests that are held within 21 ms are one pick.
All of its holds may come to eight of the instance's largest pulses. The agent bounds a client's debt in holds, not in picks, so in a long run a quiet client of a busy instance could pass eight picks by chance. Two runs of 60 s did not.
