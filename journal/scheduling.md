# Scheduling: a market for each budget, and no time slots

## Problem

Thousands of experiments share 2% of each instance's requests. The first design expected watermarks on one host to disturb
each other, and coloured a conflict graph into time slots.

## Slots lost

Commit 0c3398d has both kinds of slot. Each lasts 15 s, and a service may spend its whole budget in its turn. Due `calls`
recall on `generate --services 200 --hosts 75 --rate 25000`, seeds 51, 52 and 53, none of them tuned on:

| schedule | 3 minutes | 15 minutes | user requests held more than once |
| --- | --- | --- | --- |
| **all at once** | 42.0, 39.6, 37.8% | 69.1, 70.2, 62.7% | 2.7, 1.5, 2.7% |
| conflict graph | 39.7, 38.3, 35.5% | 69.1, 69.0, 59.6% | 2.6, 1.3, 2.6% |
| one service at a time on each host | 36.1, 35.8, 33.0% | 67.9, 66.5, 60.9% | 2.7, 1.1, 2.6% |

No run had a false claim. A trace is anchored on what really happened, hop by hop, so another service's hold shifts the
anchor and the call together and adds no noise. Waiting for a turn only costs time. Slots on one host also do little about
stacked holds, which come from different hosts along a request's way.

## What is scheduled

What matters is *which* moments get a budget. A popular callee has far more budget than its own questions need, and it
can spend up to half of one client's connections on reply trials. So each open question bids for start marks on its
caller and reply marks from its callees, by the evidence that its links promise for each mark, and each instance fills
the bids in proportion to their priority. On the tuning mesh two thirds of all holds were on replies.

A quiet instance earns one or two holds a minute and loses any that it doesn't use, so its rules ask for up to ten times
its budget and let the kernel refuse the rest.

Weighing each bid by the evidence that it expects for each hold, so that quick questions go first, gained nothing: 82.4% and
82.0% of due edges at 15 minutes on seeds 1 and 2 (400 services), against 82.9% and 82.7% with fixed priorities. A quiet
instance's budget is too small for the order to matter, and a busy one's is seldom short.
