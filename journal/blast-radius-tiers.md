# A blast radius has three tiers

## The problem

0.2.0 was tried on real software by killing services. `blast-radius postgres` said that no service depends on it, and killing it failed
703 of 703 requests: every client kept its connections open, so there was no edge. It also said that 100% of one service's requests
depend on a fire-and-forget callee, and killing that failed none: the share was calls for each request, which says nothing of waiting.

So one list was wrong in both directions. Leaving out what isn't proved hides outages, and counting every call invents them.

## Options

| option | why not |
| --- | --- |
| Only `waits` edges | It is empty for a young map, and always for a worker with no port, which has no answers to delay. |
| One list of proved and seen callers | It names everyone who fails, but not who needn't worry. |
| A probability for each service | Nothing measures the chance that a caller without a proved wait fails. The figure would be invented. |
| **A tier for each service: the weakest step of its strongest chain** | Chosen. Each tier says what is known, and no more. |

The search is Dijkstra's with the tier as the first part of the cost. A service that calls the database directly without a proved wait,
and also waits for an API that waits for it, is `waits`, by the longer path. A share is given only in that tier.

`waits` along a chain is still no proof for the pair: the first service may use a part of the second that never makes the next call.
The field `basis` keeps that apart, and [has since been redefined](inferred-chains.md). And a delay can't show a fallback, so every answer says so.

## Suspects

Traffic whose caller is one of several services used to name them only if it went straight to what failed. Their callers fail too, so
the search now goes on from them. They stay out of the table, since on a host without owners most are only neighbours.

They were first a fourth tier in the same search. A profile of the command at 40,000 services put the step that expands a service at
5% of the whole run, more than any function of the parser, since it looked at all 2.8 million candidates though nearly every service
was already hit. A second pass, which stops once every service is named, replaced it.

A call to a private address that the catalog lacks, on one of the failed service's ports, also makes suspects. That is how a floating
address looks from its client's side. Public addresses are left out, or every caller of an outside HTTPS server would be a suspect of each web server.

## The kill test

`tests/stack/lab.py` mapped the real stack for 150 s, and then killed each of its 25 services in turn. No service was wrongly named as waiting. In 22 kills,
every service that failed had been named. The other three all lacked one call, from a container whose traffic the agent of that day didn't record.
The server did record it, but another service on the same host calls the same server, so nothing looked unexplained.
With containers recorded, a second run mapped for only 60 s and proved 26 of 41 calls. All 25 kills then passed both checks, since seen calls filled the rest.
