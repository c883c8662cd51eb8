# Calls that come back

## Problem

A service that calls itself through a proxy gets one request twice. The plan names such proxies, but only 5 to 15 s after the first call, and never if the proxy is a listed service. With single trials both arrivals were held once in 2,500 requests.
A pulse holds both nearly always, since they fall in one slot, and two holds make 4.5 to 5.5 ms.

## The first seconds

| option | verdict |
| --- | --- |
| Leave each new client alone for a while | The balancer is a client already |
| Have the agent's process notice a new callee | It reads events every 10 ms, so the first call is missed, and a rare call is always the first |
| **Have the kernel notice it** | Chosen. The call leaves through our hook before it can come back |

`bpf/new_callees.h` remembers which process answers for which instance, and which servers it has called. A new one's address is in doubt for 20 s. Each connection does that work once in 10 s.
`tests/agent/new_callees_test.cc` has HAProxy pass the calls back, as a sidecar and from another host. It replaces the expected failure `TheFirstOnesAreTrialsLikeAnyOther`.

## Listed services

| option | verdict |
| --- | --- |
| Spare every client on a cycle of the map | Not built. No process has the whole graph, and one listed gateway would put most of an estate on a cycle |
| Hold nothing while a held request is unanswered | Not built. It ends a pulse after 2.5 ms on every service that calls another, and says nothing about sibling instances |
| **Ask whether requests from the callee's host fall within the open calls** | Chosen |

`analyzer/returning_calls` looks at 16 calls a span, and compares each with four nearby stretches of its length. Two services that call each other for their own reasons show no excess.
On three generated meshes of 100 services, an hour proved 857 calls with it and 854 without, so it spares few clients in vain.
Four meshes of traps then lost waits, because a job in the service's process called it through another service. No request waits for such a call, so a call now counts only if it lies within one.
It is a test on samples, and no bound.

## What no observer could tell

Take two hosts' records in which a request reaches instance 2 from a balancer that sends it hundreds a second. In one world it is a user's, and in the other instance 1 made it a millisecond ago. The packets at instance 2 are the same,
and no message from instance 1 is sure to come first. The same goes for good where the way back is busy at all times, or starts at an address that the caller never saw. To leave all such clients alone is to hold nothing anywhere.
So docs/agent.md states the assumption.
[Some of these ways have since been closed](bugs/returning-call-held-twice.md).
