# What a run of exports leaves to whoever comes next

## The problem

0.6.0 stored each exported flow on two machines, and let a finisher judge a crashed run's flows with a new assembler. A tester (a model) showed 40 of 40 calls lost that way, since an assembler has a memory: of servers for an hour, of open connections, of attempts and of the span before. Sets that waited for a template were on one disk only.

## Options

| Option | Verdict |
| --- | --- |
| Replay the last hour's flows | Exact, but flows are thinned after 15 minutes, and an hour is 7 billion records at full size |
| Store the assembler's whole state in each note | The open connections alone can be hundreds of megabytes, every 5 s |
| Save it on the collector's disk | A peer can't read it, and it goes with the machine |
| Let the next run adopt the unjudged flows | It would also join two directions that arrive on either side of a crash. But a peer needs a finisher anyway, the config may have changed, and a restart loses that second's datagrams in any case |
| **Write the long memory as changes, and replay the short one** | Chosen |

None of the losers was built.

## The design

- Servers change slowly. Each goes into a note when it is found, and every ten minutes while it is called. The live table uses the same rounded times, so a reader gets the same table.
- Waiting sets go into notes, and later notes say which have ended.
- Connections, attempts and resets reach back about one delay. A note's `judged_before` stays that much further back, and the finisher rehearses on those flows. The note's checkpoint tells it which pieces and drops are the run's own.
- The finisher of a collector's own run hands the open connections to the live assembler.

Notes keep format 1 and gain fields, so 0.6.0 and this release can finish each other's runs during an upgrade.

## How it is checked

`CrashModel` plays ten minutes of seeded traffic twice, once with crashes at random seconds, a third of which lose the disk. The calls and the connections' starts must be equal. It found one thing that the design had missed: whether an exporter shows answers.

An upgrade was run once with real processes. Upgraded peers finished the run of a killed 0.6.0 collector. Its waiting sets outlasted its upgrade and then the loss of its disk. And peers of 0.6.0 finished an upgraded collector's run. All 370 connections were listed once.
