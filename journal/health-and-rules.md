# Edges' health, and rules of what should never happen

## Problem

Issue 35 asks for each edge's rate, refusals and latencies, for rules that CI and Prometheus can check, for `diff` by time, and for exports to other tools.
Agents recorded all that health needs, but the detector dropped refused connections while decoding, and nothing kept a latency. The options below were weighed by arithmetic, and only the chosen ones were built.

## Where health is kept

| option | why not, or why |
| --- | --- |
| In versions | They are kept for ever. Rates alone once made six times as many |
| In the file of rates beside a version | That holds only the sections that have moved. Latencies always move, so every question would fetch and apply all of them |
| Computed from the collectors' records when asked | A day of one busy edge is millions of records, and message timings are no longer all shipped |
| **In each shard's memory, asked for when wanted** | Chosen. A question costs one call to each controller, and nothing is written for "now" |

"Now" is the sum of each host's latest report, each divided by its own length. We first planned windows of a minute at the shard, but reports come every 30 s, so a window would have one, two or three of a host's.
Keeping hosts apart also shows when one has fallen silent, and the rate is then unknown in place of low.

The day has six blocks of four hours. Hourly histograms for 200,000 edges would take about 500 MB. A closed block is kept serialized, and is parsed once more to take it off the running sum.
It is saved at every twentieth checkpoint. Prometheus's counters are not saved: one that went back ten minutes would pass for a reset, and `rate` would count its whole value as new.

## Timing a call

`ExchangesOf`, which pulses use, stops at the end of a span. It would miss 40% of the replies that take 2 s, and those are what an engineer on call looks for. So `CallTimer` pairs messages itself, and keeps open requests for one more span.

Overlapping requests can't be paired. Timing only the others favours the quick ones, so there is no percentile unless 80% were timed. The first draft closed a connection's entry at any reply.
In a pipeline that stays full, requests and replies then take turns, and each pair looks sure though it is three replies apart. The timer now counts the open requests.

## Whose refusal is it?

The kernel names a connection's owner only once that sends something. Giving a refusal to every caller on the host would count it twice in Prometheus, and giving it to none would make the column useless.
So it goes to the host's only recent caller of that service, if there is just one. A script that has never got through is then taken for that caller, and the manual defines the figure in those terms.

## Rules

They stand in the catalog, because controllers must know them to alert, and the catalog already has a file format, versions, backups and a place in each saved map.
A name or label that fits nothing makes a rule *unchecked*, which fails CI and alerts. Otherwise a renamed label would keep a rule for ever.
A *possible* dependency is a doubt and passes by default, since in a large estate calls lead almost everywhere.

## Checks against the other projects

- The metrics' names and labels follow the README of OpenTelemetry's service graph connector. They are served behind the API's token, since a node's own `/metrics` is plain HTTP and would give the map away.
- `tests/stack/monitoring_scene.py` runs Debian's Prometheus on the shipped scrape job and alerts, passes a scrape through `promtool`, and runs each of the dashboard's queries.
  In one run, the alert fired 7 s after a forbidden call began, and a dead server's refusals reached their full rate after 49 s.
- Backstage's fields are from its API reference, and the rules for names from its validator. The test applies those rules to 300 awkward names.
- **Neither Grafana nor Backstage was run.** Grafana is in neither Debian nor conda-forge. So the dashboard keeps to plain time series, and has no node graph.
