# A manual that leaves rules out

## The problem

The manual had 53,000 words in 45 pages, and the changelog 14,500 more. Each fix had added its rule and its exceptions, and each attempt to shorten a page had packed the same rules into fewer words.
The result was accurate and could not be followed: "So may one whose every reply takes over 1 s, if the first datagram that its client's agent saw was a reply." It also contradicted itself in four places.

## The options

| Option | Outcome |
| --- | --- |
| Tighten each sentence | Earlier rewrites did this, and it is what made the riddles |
| Move the exceptions to a reference appendix | Not tried. Every fix would still have to edit it, and it would drift from the code as before |
| Write each page afresh for one job, and delete whole rules | Chosen |

A sentence stayed if it changes what an operator does or believes. A rule that the program explains when it applies, as when `catalog apply` refuses a row and says why, needs no sentence.
The headers already had nearly all of the deleted rules with their reasons, so only a few comments were added.

Operators now have about 16,000 words in 20 pages, and contributors 5,000 in seven. The changelog has 5,800, most of which are upgrade steps. Those were kept word for word. [Old figures](figures-of-the-labs.md) moved to the journal.
The assumptions were hardly cut, because a promise without its exceptions is false. They took in the limits that had stood on five other pages.

## The four contradictions

| It said | It says now |
| --- | --- |
| Exported hosts are never experimented on, and also have an injector | Their requests are not delayed unless an agent runs there, or the catalog says `agent: false` |
| The 2% holds in any minute, and also doesn't | It holds in each clock minute, and in the 60 s up to each hold |
| A rate is within 10% or unknown, though known issues denied that | Only the range is a bound. The guess aims for a tenth, which the outside check still demands |
| The cost of exports is on the sizing page, which lacked it | The sizing page has it, with its command |

## What it costs

Someone who wants to know why one UDP flow got its direction must now read `bpf/datagrams.h`. The manual's links had never been checked, so `scripts/lint` now does that.
