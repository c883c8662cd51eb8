# The journal

The files beside this one each record a design decision, with the options that lost, or a set of measurements.
They describe the code of their time. `bugs/` has one file for each cause of bugs: who found it, the fix,
what failed and what it cost. `tools/journal_index.py` writes this list.

## Decisions

- [Each host has a ration, and each detector a budget](a-ration-of-messages.md)
- [A thousand machines, a fifth of them on flow records](a-thousand-machines.md)
- [Adopting services](adoption.md)
- [Against the first version](against-first-map.md)
- [The agent's cost for each request, and its timers](agent-cost.md)
- [tcmalloc, for all roles](allocator.md)
- [An address is no identity](an-address-is-no-identity.md)
- [Answers are messages, and their lists are cut short](answers-and-their-speed.md)
- [An archive that starts quickly and levels off](archive-retention.md)
- [Direction and delivery: ask the kernel, or say that it is in doubt](ask-or-doubt.md)
- [Two things that only the operator knows](asking-the-operator.md)
- [Attributing calls without an owner](attribution.md)
- [Giving the baselines their best chance](baselines.md)
- [The batch codec](batch-codec.md)
- [Installing beyond Debian](beyond-debian.md)
- [A blast radius has three tiers](blast-radius-tiers.md)
- [Bounding the gain](bounding-the-gain.md)
- [Brief answers](brief-answers.md)
- [Bursts and twins: two things that a neighbour can't fake](bursts-and-twins.md)
- [Calls that come back](calls-that-come-back.md)
- [Why a `depends` edge from links and held replies can be believed](chains-argument.md)
- [Proving dependence from links, in place of the timing tracer](chains.md)
- [A second reading of the tests changed after 0.5.0](changed-tests-after-0.5.0.md)
- [A second reading of the tests that changed with the kernel's links](changed-tests-with-links.md)
- [A second reading of the tests that changed with pairs' states and the timers' rule](changed-tests-with-states.md)
- [Checking the promises on the new agent, engine and shards](checking-the-new-holds.md)
- [Checking the promises from outside](checking-the-promises.md)
- [Checks of the merged code, after held replies](checks-after-held-replies.md)
- [Leaving a silent collector within a second](collector-failover.md)
- [Collectors at ten times Kestrel: what gRPC leaves to gain](collectors-at-ten-times.md)
- [One schema for configs, and roles in certificates](config-and-identity.md)
- [Connections that lead back, and suspects that could be real](connections-that-lead-back.md)
- [Watching containers, and following NAT](containers-and-nat.md)
- [Holes in the control plane's promises](control-promises.md)
- [The controllers' cost with pulses](controllers-with-pulses.md)
- [What counts as two machines, and how a loss is noticed](copies-by-machine.md)
- [What the fixes after 0.4.0 cost](cost-of-the-fixes.md)
- [Counting false claims after the rules changed](counting-false-claims.md)
- [The delay budget](delay-budget.md)
- [`depends` from flow records and on real servers](depends-from-flows.md)
- [Detectors take whole hosts from the leader, and keep them](detector-work.md)
- [etcd keeps nothing across a restart](disposable-etcd.md)
- [Proving edges from flow records: the swap](drives.md)
- [Ending a hold early](ending-a-hold-early.md)
- [Ending a removed node's keys](ending-a-removed-nodes-keys.md)
- [An estimate is no ceiling](estimates-and-bounds.md)
- [When an etcd member may trust its own disk](etcd-members.md)
- [Exported flows are stored twice before they are judged](exports-are-stored-first.md)
- [Exports wait on disk, in one log with a chain for each piece](exports-wait-on-disk.md)
- [Replacing a lost leader without waiting for its lease](failover.md)
- [Every way that the engine has been fooled](false-claims.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [Figures of the labs, before 0.6.0](figures-of-the-labs.md)
- [Finding an incident's cause](finding-a-cause.md)
- [The first whole map](first-map.md)
- [Calls in the first minute](first-minute.md)
- [Flow exports: our own decoder, and proof of completeness](flow-exports.md)
- [The flow store](flow-store.md)
- [Whose threads an agent follows, and how the rows travel](following.md)
- [Fooling the new engine](fooling-the-new-engine.md)
- [Ten times Kestrel, on one mesh](full-size.md)
- [Gains without pulses](gains-without-pulses.md)
- [Edges' health, and rules of what should never happen](health-and-rules.md)
- [Why a `depends` edge from held replies can be believed](held-replies-argument.md)
- [Proving `depends` by held replies](held-replies.md)
- [A chart that needs no volumes, and loses and leaves nothing](helm-chart.md)
- [Holds at the caller](holds-at-the-caller.md)
- [Identity apart from place](identity-apart-from-place.md)
- [What idle collectors cost](idle-collectors.md)
- [etcd is asked less often while all is well](idle-etcd.md)
- [A chain of waits is inferred only if the rates leave no way round it](inferred-chains.md)
- [The injector](injector.md)
- [Reading the interfaces off the agent's main loop](interfaces-off-the-main-loop.md)
- [Judging a test's progress by the time that its hosts may hold](judging-progress-by-time-to-hold.md)
- [Keeping a CPU awake for a hold](keeping-a-cpu-awake.md)
- [Collectors keep messages for 15 minutes, and the rest for the day](keeping-what-is-read.md)
- [What it would take to map kept-alive and UDP calls](kept-alive-and-udp-calls.md)
- [What the kernel can witness of a wait](kernel-witnesses.md)
- [Joining, renewal and revocation](keys-that-keep-themselves.md)
- [Holding a call only when its requests are known](known-requests.md)
- [What the lab showed, and rates while pods move](kubernetes-trials.md)
- [Watching Kubernetes, and knowing how far the watch is sure](kubernetes-watch.md)
- [The lab: real processes that leave nothing behind](lab.md)
- [Holds that last over 5 ms](late-releases.md)
- [When a moved answer is no wait](late-waits.md)
- [Reading fewer pairs, and shipping fewer calls](leading-pairs.md)
- [Limits follow programs](limits-follow-programs.md)
- [The kernel's links on real machines](links-on-real-machines.md)
- [The main job, and what was built around it](main-job.md)
- [Matching a request to a service](matching-sockets.md)
- [What 0.3.0's figures were measured on, and what they miss](measuring-0.3.0.md)
- [Measuring 0.3.1](measuring-0.3.1.md)
- [Generating meshes that are no easier than Kestrel, and knowing their truth](mesh-generator.md)
- [One set of labels, and rates as ranges](message-labels.md)
- [Finding requests in packets, and counting them](messages-and-their-count.md)
- [Naming things from the records](names-from-records.md)
- [A command line that two services have names neither](namesakes.md)
- [Sparing an exempt caller that no plan has heard of](new-exempt-callers.md)
- [A budget with one assumption](one-assumption.md)
- [No two clocks are compared](one-clock.md)
- [One keeper of the control state](one-keeper.md)
- [One plain test in place of the tracer](one-plain-test.md)
- [One table of instances](one-table-of-instances.md)
- [One table of seen calls](one-table-of-seen-calls.md)
- [Only the kernel names a caller](only-the-kernel-names-a-caller.md)
- [Optional calls](optional-calls.md)
- [The outside check of 0.4.0](outside-check-of-0.4.0.md)
- [The outside check of 0.6.0](outside-check-of-0.6.0.md)
- [The outside check of pods, exports and joining](outside-check-of-pods-exports-and-joining.md)
- [The outside check of pulses and leases](outside-check-of-pulses-and-leases.md)
- [The outside check of the redesigns](outside-check-of-the-redesigns.md)
- [Only a connection's own evidence shows an answer](own-evidence.md)
- [Finding who made a call](owners.md)
- [A perimeter allows what was seen, not only what was proved](perimeters-allow-what-was-seen.md)
- [Planning a move](planning-a-move.md)
- [Policies by label](policies-by-label.md)
- [Pooled neighbours: winning back the largest loss of recall](pooled-neighbours.md)
- [Pricing marks by the holds that they cost](pricing-marks.md)
- [A version comes into force together with the evidence behind it](publishing.md)
- [Why a `depends` edge can be believed](pulses-argument.md)
- [Taking pulses from the simulator to the cluster](pulses-in-the-cluster.md)
- [Pulses in the kernel](pulses-in-the-kernel.md)
- [Pulses and held replies on real machines](pulses-on-real-machines.md)
- [Pulses: what was tried, and what it gained](pulses.md)
- [Checks that are quick enough to run](quick-checks.md)
- [Proving the calls of a service that can't be held](quiet-services.md)
- [Ranking the estate](ranking-the-estate.md)
- [`reaches` and `precedes`: one hop, and only what an argument allows](reaches.md)
- [Why real processes mapped more slowly than the simulator](real-against-simulated.md)
- [Running on real machines](real-machines.md)
- [What real servers taught the engine](real-servers.md)
- [Testing on real software](real-software.md)
- [Recording a renaming](recording-a-renaming.md)
- [Removing an edge](removal.md)
- [Holds on replies](reply-holds.md)
- [Request rates, without handshakes](request-rates.md)
- [Recording requests: the format, thinning, and who reads what](request-records.md)
- [Results before 0.4.0](results-before-0.4.0.md)
- [A review of the tests that the last fixes changed](review-of-changed-tests.md)
- [An independent review of the fault checker](reviewing-the-checker.md)
- [Reviewing the pulses](reviewing-the-pulses.md)
- [Reaching a request's later calls without an owner](routes.md)
- [Rules for each host, a trial in the kernel, and doubts that the operator decides](rules-for-each-host.md)
- [Running the package as a new user would](running-under-systemd.md)
- [Two safe defaults for the budget, measured and not taken](safe-defaults-that-cost-too-much.md)
- [Mapping hosts whose cores are saturated](saturated-cores.md)
- [Finding the bottlenecks at full size and at ten times that](scale.md)
- [Scheduling pulses](scheduling-pulses.md)
- [Scheduling: a market for each budget, and no time slots](scheduling.md)
- [A second review of the pulses](second-review-of-the-pulses.md)
- [Dividing the leader's work by caller](shards.md)
- [Sharing the budget between calls and pulses](sharing-the-budget.md)
- [A manual that leaves rules out](short-manual.md)
- [The simulator's hosts stall by default](simulator-with-stalls.md)
- [The simulator: exact, and parallel in space](simulator.md)
- [One state for every pair](states-of-pairs.md)
- [Summing latencies at the source, and shipping what tests read](sums-at-the-source.md)
- [Collectors sum their own records](sums-on-the-collectors.md)
- [Testing each step of a chain by its own holds](testing-each-step.md)
- [Who gets the marks](the-market.md)
- [The test: trace with passive links, prove with two bets](the-test.md)
- [The web page: Debian's libraries, and no whole-graph picture](the-web-page.md)
- [A third review of `depends`](third-review-of-depends.md)
- [What shows that a late reply makes the answer late](timers-and-lateness.md)
- [Timing answers from the call](timing-from-the-call.md)
- [Tracing backwards, and calls that no coin can move](tracing-backwards.md)
- [Round trips within a site are not all alike](uneven-round-trips.md)
- [The calls that a day doesn't prove](unproved-calls.md)
- [Evidence that nothing was missed](unseen-traffic.md)
- [`verify` and `catalog check` at 40,000 services](verify-and-catalogs-at-size.md)
- [What a collector spends its CPU on](what-a-collector-spends.md)
- [What a `calls` from `dedicated` must know](what-a-dedication-must-know.md)
- [What must be known before `A depends D` is published](what-a-depends-needs.md)
- [What a run of exports leaves to whoever comes next](what-a-run-leaves.md)
- [A version costs what has changed](what-changed.md)
- [What exporters send, and what counts as an answer](what-exporters-send.md)
- [What `no-wait` must know](what-no-wait-must-know.md)
- [Where the time goes at ten times Kestrel](where-the-time-goes.md)
- [Which clients may be held](which-clients-may-be-held.md)
- [Which workload has a socket](which-workload-has-a-socket.md)
- [Counting the mapper's work at two sizes](work-at-two-sizes.md)
- [A second estate, and one funnel for both](yardstick.md)

## Open

- [On a stalling machine, a consumer's calls are laid to the wrong job](bugs/a-stalled-consumer-takes-a-callee-for-its-queue.md)
- [A true `depends` was removed once its service sent its headers early](bugs/an-unknown-wait-passed-for-an-ended-one.md)
- [A call between an answer and a goodbye is slow to prove](bugs/call-before-a-goodbye-is-slow-to-prove.md)
- [`cause` names a healthy database in calm minutes](bugs/cause-names-a-healthy-database.md)
- [A plain wait is not proved if clients shake hands first](bugs/handshake-stops-waits.md)
- [The Kubernetes test's proofs can take more than its five minutes](bugs/kubernetes-test-proofs-are-slow.md)
- [`perimeter` names no risk for containers that no agent can find](bugs/no-risk-for-containers-that-no-agent-finds.md)
- [`no-wait` while half of all requests block in Redis for the callee's result](bugs/no-wait-while-requests-block-in-redis.md)
- [Collectors that turn out to share one machine acknowledge records, though nobody asked for a trial](bugs/one-machine-site-is-a-trial-unasked.md)
- [A rate was an eighth too low during Kubernetes churn](bugs/rate-an-eighth-low-in-churn.md)
- [A service's rates are near 0 just after it gets its name back](bugs/rate-is-low-after-a-name-returns.md)
- [A service whose only client keeps a quick, steady pace may get no proof](bugs/steady-client-leaves-answers-unshown.md)
- [A call that has stopped keeps a rate through changes of leader](bugs/stopped-call-keeps-a-rate.md)
- [A worker behind pipes had 6% of its service's requests held](bugs/worker-behind-pipes-is-not-charged.md)

## Partly fixed

- [A collector's session that waited to read was never freed](bugs/a-paused-session-outlives-its-server.md)
- [A witness that is wrong for most calls still proves a wait](bugs/a-wrong-witness-proves-a-wait.md)
- [`cause` forgets a hang when Ripplemap's own nodes restart](bugs/cause-forgets-a-hang.md)
- [Each fault left collectors with more connections](bugs/collectors-keep-every-agents-connection.md)
- [BPF data planes went around the hook, and spans stayed complete](bugs/data-planes-go-around-the-hook.md)
- [A busy detector's memory grew for its first hour](bugs/detector-memory-grows.md)
- [etcd's own ports took a revoked key](bugs/etcd-takes-revoked-keys.md)
- [Clearing tc filters stranded held packets](bugs/line-without-its-programs.md)
- [The outside check failed programs that kept their promises](bugs/outside-check-demanded-too-much.md)
- [No full run of the outside check has passed on the last fixes](bugs/outside-check-does-not-pass.md)
- [Most parsers had no fuzzer](bugs/parsers-without-fuzzers.md)
- [A request of many exchanges counts as several](bugs/paused-request-held-over-5-ms.md)
- [The agent's qdisc clashed with the CNI bandwidth plugin's](bugs/qdisc-clashes-with-bandwidth-plugin.md)
- [TCP resends a few segments on a host with an agent](bugs/resent-segments.md)
- [A call that comes back by an unseen way is held twice](bugs/returning-call-held-twice.md)

## Closed as a stated limit

- [On a starved machine, a plain server's rule is in doubt](bugs/a-starved-server-seems-to-lead.md)
- [With its callees' holds, over 2% of a service's requests are delayed](bugs/callees-holds-add-up.md)
- [A noisy service's ended dependency stays on the map](bugs/ended-dependency-of-a-noisy-service-stays.md)
- [Versions start again if the collectors lose their disks too](bugs/every-server-loses-its-disk.md)
- [Exchanges that aren't requests earned budget](bugs/exchanges-that-are-not-requests.md)
- [An exporter's records of a host's unlisted address are dropped](bugs/exporter-misses-unlisted-address.md)
- [A stalled CPU stretched holds beyond 5 ms](bugs/holds-over-5-ms.md)
- [A pause without a revision, held back in a proxy, undoes a later resume](bugs/late-pause-through-a-proxy.md)
- [`flows query` was wrong about what is lost, both ways](bugs/ledger-wrong-about-losses.md)
- [Rules on addresses can't tell some callers apart](bugs/limits-of-rules-on-addresses.md)
- [A controller's folder, or the chart's Secrets, give the whole cluster](bugs/one-folder-gives-the-cluster.md)
- [A one-way service's call was not proved beside a health check](bugs/one-way-service-call-unproved.md)
- [Several replies in one packet are charged as one](bugs/packed-messages-count-as-one.md)
- [A shared process's call is not proved if work comes before and after it](bugs/shared-process-late-call-unproved.md)
- [Strict rules cut a proved caller that is a transparent proxy](bugs/strict-rules-cut-transparent-proxy.md)
- [An exempt program is held before anybody has seen it](bugs/unseen-exempt-program-is-held.md)
- [A window of 60 s that starts at a hold can have over 2% held](bugs/window-that-starts-at-a-hold.md)

## Fixed

- [A burst on one connection waited behind a hold at no cost to its client's credit](bugs/a-burst-waits-behind-one-hold.md)
- [A hedged call was proved as a wait](bugs/a-cancelled-rival-has-no-row.md)
- [A chain's gain ignored a change in its last step](bugs/a-chains-gain-ignores-its-last-step.md)
- [A service whose every request hung was shown not to wait](bugs/a-close-can-end-an-answer.md)
- [A doubted edge that nothing could test stayed for good](bugs/a-doubted-edge-that-nothing-tests-stayed.md)
- [A held call delays any of its caller's open requests](bugs/a-held-call-delays-any-open-request.md)
- [A hint passed for the answer](bugs/a-hint-passed-for-the-answer.md)
- [A request that calls its service's second port twice earns twice](bugs/a-port-called-twice.md)
- [A race between two calls was taken to pass any delay](bugs/a-race-passed-any-delay.md)
- [A port that was used again passed for a pool](bugs/a-reused-port-passes-for-a-pool.md)
- [A busy chain's holds were mostly thrown away](bugs/a-sample-of-ways-wasted-holds.md)
- [One port scan left a site's collectors dying for memory](bugs/a-scan-kills-collectors.md)
- [A standby instance passed for a consumer](bugs/a-standby-passed-for-a-consumer.md)
- [A tunnel's nameless calls spared every service on its host](bugs/a-tunnel-spares-every-service.md)
- [A span that was sealed whole had one connection too many](bugs/a-whole-span-has-a-connection-too-many.md)
- [A command with a letter outside ASCII never matched](bugs/accented-command-never-matched.md)
- [A false `drives`, if the client acknowledged the first part of an answer](bugs/acknowledged-part-gives-false-drives.md)
- [Collectors that had lost nothing were taken for two lost disks](bugs/added-collectors-taken-for-lost-disks.md)
- [An address was placed by the catalog alone, against the host's own records](bugs/address-of-another-host.md)
- [A call whose two ends were adopted together was listed twice](bugs/adopted-call-left-a-copy.md)
- [Adopted containers on two hosts disputed one address](bugs/adopted-containers-share-an-address.md)
- [`--against` refused one of nft's listings and misread another](bugs/against-misreads-listings.md)
- [Three things that the agent took for granted](bugs/agent-assumed-its-surroundings.md)
- [The agent took unreadable files for empty ones](bugs/agent-took-unreadable-for-empty.md)
- [With joining off, agents never hear of a revocation](bugs/agents-never-hear-revocations.md)
- [A node without a Ripplemap server stopped `--egress` policies](bugs/agents-own-calls-stopped-egress-policies.md)
- [With the leader cut from one collector, its agents got no plans, and `status` gave a false reason](bugs/agents-stay-where-no-plans-come.md)
- [A port's other name passed to whoever had the socket next](bugs/aliases-outlive-owners.md)
- [A host's address with its subnet's length admitted the subnet](bugs/allow-list-widens-address.md)
- [Under Istio's ambient mode, every call was ztunnel's](bugs/ambient-mesh-calls-were-ztunnels.md)
- [An exception in a background task ended its process, or was only logged](bugs/an-exception-in-a-task-ends-the-process.md)
- [An acknowledgement that nobody awaited passed for a request](bugs/an-unawaited-acknowledgement-passed-for-a-request.md)
- [Six answers said more than they knew](bugs/answers-said-more-than-they-knew.md)
- [Any byte from a server ended a request, whose calls were then held again and again](bugs/any-byte-ended-a-request.md)
- [`init` never renewed the authorities](bugs/authority-never-renewed.md)
- [The export for Backstage told of no gap](bugs/backstage-export-hides-gaps.md)
- [The Backstage export gave services the wrong owners](bugs/backstage-owner-mangled.md)
- [A routine backup put its folder's old versions out of reach](bugs/backup-cannot-give-expired-versions.md)
- [A backup said that it held everything when it did not, and deleted files that were not its own](bugs/backup-trusts-its-folder.md)
- [`bench exports` printed nothing](bugs/bench-exports-printed-nothing.md)
- [A worker that blocks on a held message gets its neighbour's call](bugs/blocked-worker-gets-neighbours-call.md)
- [One masqueraded call over a bridge spoiled all of its host's spans](bugs/bridge-translates-ahead-of-the-hook.md)
- [A budget for a renamed service's old name was confirmed, and spared nothing](bugs/budget-for-an-old-name.md)
- [`budget NAME full` reported 2% while an exemption stayed in force](bugs/budget-full-left-an-exemption.md)
- [A busy host lost the names of its programs](bugs/busy-host-lost-its-programs.md)
- [A call that was read again was dated as new](bugs/call-read-again-dated-now.md)
- [A service whose caller shares a host with its standby gets no holds](bugs/caller-on-a-siblings-host-earns-nothing.md)
- [The calls for each request were taken for a bound on the gain](bugs/calls-for-each-request-bounded-the-gain.md)
- [Agents' calls to a moved collector were listed as unexplained](bugs/calls-to-a-moved-node-unexplained.md)
- [Calls to a stranger were listed under the catalog's name](bugs/calls-to-a-stranger-keep-the-catalogs-name.md)
- [Canal's nodes were taken to have no range of pods](bugs/canal-taken-for-calico.md)
- [A catalog's aliases filled the memory](bugs/catalog-aliases-fill-memory.md)
- [One controller's fast clock dated a catalog in the future](bugs/catalog-dated-by-one-clock.md)
- [Some catalog input was silently widened, dropped or drafted](bugs/catalog-input-was-silently-changed.md)
- [Catalogs were misread in silence](bugs/catalogs-misread-in-silence.md)
- [`cause` chose between suspects that its evidence couldn't tell apart](bugs/cause-chose-between-equal-suspects.md)
- [`cause` looped for ever in a ring of calls, and one scrape filled a controller's memory](bugs/cause-loops-in-a-ring.md)
- [`cause` named healthy services](bugs/cause-named-healthy-services.md)
- [A census listed a socket pair that it caught half made](bugs/census-catches-a-pair-half-made.md)
- [Chains take other work for a request's own](bugs/chains-take-other-work-for-their-own.md)
- [The checks excused crashes, older versions and uncounted overruns](bugs/checks-that-excused-a-breach.md)
- [Claims leave the map with no true record, or never leave](bugs/claims-outlive-their-rules.md)
- [A restart of a detector lost up to a minute of clients](bugs/clients-lost-with-the-analyzer.md)
- [The rules cut the clients of an address that no interface has](bugs/clients-of-an-address-on-no-interface.md)
- [A change of the catalog dropped known clients](bugs/clients-tied-to-service-ids.md)
- [A host whose clock was set back was not read until it passed its last span](bugs/clock-set-back-hides-a-host.md)
- [A node exits when its clock is set back by over 2 seconds](bugs/clock-step-ends-a-node.md)
- [A CMDB's row for one port allowed holds on its whole host](bugs/cmdb-row-allowed-a-whole-host.md)
- [A CMDB's row for one host allowed holds on all](bugs/cmdb-row-allowed-every-host.md)
- [Short connections with coarse times passed for an idle pool](bugs/coarse-connections-pass-for-a-pool.md)
- [A collector could count as caught up before its records were back](bugs/collector-caught-up-too-soon.md)
- [A returning collector's old pause undoes a resume](bugs/collectors-old-pause-undoes-resume.md)
- [`perimeter` could not name a service with a comma in its name](bugs/comma-in-a-perimeters-service.md)
- [A worker whose command has a slash never got its calls](bugs/command-with-a-slash.md)
- [A retried, abandoned or racing command undid a later one](bugs/commands-not-tied-to-what-they-saw.md)
- [Settings commands kept a new leader from taking over](bugs/commands-starve-takeover.md)
- [With flow records, a neighbour's wait passed for a service's own](bugs/connection-kept-open-for-a-neighbour.md)
- [Connections and requests were miscounted](bugs/connections-and-requests-miscounted.md)
- [A container behind `docker-proxy` was no service](bugs/container-behind-docker-proxy.md)
- [blog-httpd and blog-pgsql became one service](bugs/container-names-merged.md)
- [Calls to an unlisted container were proved as calls to its host's service](bugs/container-taken-for-hosts-service.md)
- [Collectors in containers with their own boot IDs passed for separate machines](bugs/containers-pass-for-machines.md)
- [A pool to or from a container was listed as new connections](bugs/containers-pools-listed-as-tcp.md)
- [A controller with a hung disk kept taking its shard back](bugs/controller-disk-hangs.md)
- [A controller said ok before it held everything, and missed files that vanished](bugs/controller-healthy-before-whole.md)
- [Conversations that followed each other within 100 ms were held at 36%](bugs/conversations-in-a-row-held-often.md)
- [Copies on a dead disk, or about to expire, still counted](bugs/copies-that-will-not-last.md)
- [The copy of waiting exports stayed on a peer with a slow disk](bugs/copy-of-exports-stays-on-a-slow-peer.md)
- [After its fast clock was put right, a collector went on dropping every export](bugs/corrected-clock-drops-exports.md)
- [A connection that one collector counts and another lists is given twice](bugs/counted-and-listed-export-given-twice.md)
- [`coverage` named the wrong obstacle](bugs/coverage-names-the-wrong-obstacle.md)
- [A collector's crash makes a punctual exporter look slow](bugs/crash-grows-exporters-delay.md)
- [A process that has used gRPC can crash in its exit handlers](bugs/crash-in-exit-handlers.md)
- [A controller's crash lost a retraction](bugs/crash-loses-a-retraction.md)
- [A collector's crash lost the exported calls of UDP clients on low ports](bugs/crash-loses-low-port-clients.md)
- [CSV answers lost suspects and warnings](bugs/csv-drops-the-summary.md)
- [An exemption on a custom resource was ignored](bugs/custom-resources-exemption-ignored.md)
- [A damaged `account` passes for a lost disk](bugs/damaged-account-passes-for-a-lost-disk.md)
- [One damaged copy of a server's reply trials hid the sound one](bugs/damaged-reply-trials-hide-sound-copy.md)
- [Damage to the waiting log went uncounted](bugs/damaged-waiting-log.md)
- [A node's data folder has the only copy of its renewed certificate](bugs/data-folder-holds-only-renewal.md)
- [An exempt service's calls were held ten minutes after its agent died](bugs/dead-agent-ended-an-exemption.md)
- [Ten minutes after an agent died, `perimeter --out` lifted its host's rules](bugs/dead-agent-lifts-its-hosts-rules.md)
- [The map could name a dead agent's host as watched for an hour](bugs/dead-agent-stayed-watched.md)
- [Dead export sessions pushed out live ones](bugs/dead-export-sessions-evict-live-ones.md)
- [Declaring a host dedicated turns its former neighbour's calls into a false `calls`](bugs/declaration-makes-calls-of-older-evidence.md)
- [`flows decode` left records out, or made them up, and exited with 0](bugs/decode-skips-in-silence.md)
- [The decoder differed from RFC 7011 and RFC 3954 in eight ways](bugs/decoder-against-the-rfcs.md)
- [A declared `calls` stands, though the kernel names another program](bugs/dedicated-call-outlives-the-kernels-word.md)
- [With several shards, a busy unlisted server contradicts no dedication](bugs/dedication-guard-is-blind-in-shards.md)
- [Taking an address off a host cut a client that was called allowed](bugs/delisted-address-cuts-client.md)
- [Denying one of a host's addresses did nothing](bugs/deny-of-one-address-ignored.md)
- [Denying a proved caller's host got no warning](bugs/deny-of-proved-host-silent.md)
- [`dependencies` denied a call that the map had](bugs/dependencies-denies-recorded-call.md)
- [A deposed leader that could not reach etcd kept all the detectors](bugs/deposed-leader-keeps-detectors.md)
- [At ten times the usual size, detectors fall behind on idle cores](bugs/detectors-fall-behind-on-idle-cores.md)
- [A running detector took a database's greetings for summonses](bugs/detectors-took-greetings-for-summonses.md)
- [`diff` and `why` overlooked how old a wait or a test was](bugs/diff-and-why-overlook-age.md)
- [A call to a container's own address is recorded at its published port](bugs/direct-call-recorded-at-published-port.md)
- [A flow's direction was guessed at first sight, and taken for a fact](bugs/direction-guessed-at-first-sight.md)
- [`catalog discover` drafted a bridge's address as a host's](bugs/discover-drafted-a-bridge.md)
- [A script was drafted as `command: python3`](bugs/discover-drafts-interpreter.md)
- [A listed service's second port was drafted as another service](bugs/discover-splits-listed-service.md)
- [A disk error could end a collector, or leave its ledger unsaved](bugs/disk-errors-in-upkeep.md)
- [The answer to a DNS query from before the agent passed for a call](bugs/dns-answer-while-attaching-passed-for-a-call.md)
- [A call that was in doubt at both ends was listed twice](bugs/doubted-call-listed-twice.md)
- [One generated name in five became a service of its own](bugs/drawn-suffix-without-a-digit.md)
- [A stranger's dropped datagrams opened a port at an unlisted address to everyone](bugs/dropped-datagram-opens-unlisted-address.md)
- [Datagrams that the firewall dropped counted as calls](bugs/dropped-datagrams-counted-as-calls.md)
- [`status` said "dropped records" until the agent restarted](bugs/dropped-records-warning-stays.md)
- [After an agent had dropped records, `cause` blamed a healthy database](bugs/dropped-replies-look-like-a-hang.md)
- [A dry run said that calls to an unlisted container would be blocked](bugs/dry-run-blocks-calls-to-unlisted-container.md)
- [A dry run said that policies cut a pod which they admit](bugs/dry-run-cut-a-new-pod.md)
- [The dry run missed a call that a router's strict egress rules cut](bugs/dry-run-misses-a-forwarded-client.md)
- [A dry run missed cuts at a floating address that left and came back](bugs/dry-run-misses-floating-address.md)
- [A dry run missed a pool of which only one direction was exported](bugs/dry-run-misses-one-way-pool.md)
- [Calls from before an instance had its name kept the old one](bugs/earlier-calls-keep-old-names.md)
- [Egress limits cut a host's calls to its own container](bugs/egress-cuts-own-container.md)
- [Empty datagrams were not recorded](bugs/empty-datagrams-not-recorded.md)
- [Catalogs in UTF-16 or Excel's code page were refused outside Debian](bugs/encodings-need-the-c-librarys-modules.md)
- [A wait that has ended stays proved for good](bugs/ended-wait-stays-proved.md)
- [Two exporters' pieces with equal counts passed for twins](bugs/equal-counts-taken-for-twins.md)
- ["Up to" was an estimate](bugs/estimate-printed-as-a-ceiling.md)
- [An etcd member with a damaged database served wrong values](bugs/etcd-damaged-database.md)
- [A new member that could not run took an only etcd member's quorum](bugs/etcd-disturbed-by-a-member-that-cannot-run.md)
- [etcd takes a key that was revoked before its folders were lost, or under 0.4.0](bugs/etcd-forgets-revoked-keys.md)
- [An etcd member that was cut from its leader erased its own sound disk](bugs/etcd-member-evicts-itself.md)
- [A member of etcd joined twice, and etcd lost its quorum](bugs/etcd-member-joins-twice.md)
- [etcd stays down if one member's old disk returns while another joins](bugs/etcd-old-seat-while-another-joins.md)
- [Removing an etcd member stopped the cluster for 21 s, or for good](bugs/etcd-quorum-lost-on-shrinking.md)
- [`init` moved all of etcd's members at once, and nothing said why there was no quorum](bugs/etcd-quorum-moved-at-once.md)
- [A script that set many budgets filled etcd, and nothing could be paused again](bugs/etcd-quota-fills-for-good.md)
- [A reboot of one etcd member and a lost disk on another stopped the cluster](bugs/etcd-reboot-then-one-lost-disk.md)
- [A moved or removed etcd member kept its vote, and every /healthz said ok](bugs/etcd-seat-of-a-gone-member.md)
- [An etcd member's volume was rolled back without a reboot, and it voted as if nothing had happened](bugs/etcd-volume-rolled-back.md)
- [Every Linux node was taken to fit the image](bugs/every-linux-node-fit-the-image.md)
- [Every run of the roll restarted every server](bugs/every-upgrade-restarted-every-server.md)
- [An evicted pod got its address back at a failover](bugs/evicted-pod-got-its-address-back.md)
- [An exempt service's calls were held as docker-proxy passed them on](bugs/exempt-call-held-behind-docker-proxy.md)
- [An exempt pod's new sandbox was held while its node was cut from the API server](bugs/exempt-pod-on-a-node-cut-from-the-api.md)
- [An exempt program was held when an allowed one's port was redirected to it](bugs/exempt-program-held-behind-a-redirect.md)
- [An exempt program was held under another's wildcard socket](bugs/exempt-program-held-under-a-wildcard.md)
- [An exempt Python, Java or Node server was held after it moved to another port](bugs/exempt-script-held-on-a-new-port.md)
- [With no detector, an exempt service's threads were followed for 90 s into a pause](bugs/exempt-threads-followed-in-a-pause.md)
- [An exempt unit was held if it ran its program in a container](bugs/exempt-units-container-was-held.md)
- [`export` drew two hosts' loopback servers as one](bugs/export-joins-loopbacks.md)
- [A lost datagram passed for another way of numbering](bugs/export-loss-fits-other-numbering.md)
- [A loss of exports that could not be counted was not shown](bugs/export-losses-of-unknown-size.md)
- [After an exporter reconnected, no span was complete again](bugs/export-reconnect-ends-complete-spans.md)
- [An exporter's call to its host's own container was tested as one to another host's](bugs/exported-call-to-own-container.md)
- [Exported calls to published ports and shared addresses were dropped](bugs/exported-calls-to-unwatched-addresses.md)
- [Open connections to unlisted servers were left out of complete spans](bugs/exported-calls-without-a-known-client.md)
- [An exported connection kept the catalog of its start](bugs/exported-connection-keeps-old-catalog.md)
- [Two exported connections from one port were stored as one](bugs/exported-connections-merged.md)
- [A query left out the counted exports of a span's second piece](bugs/exported-counts-of-a-second-piece.md)
- [A stranger's dropped datagrams were calls on a host with only an exporter](bugs/exported-datagrams-of-strangers.md)
- [Completed calls were stored as refused when an exporter gave only the first packet's flags](bugs/exported-flags-of-one-packet.md)
- [Queries printed unanswered exported connections with no doubt](bugs/exported-flows-lose-their-doubt.md)
- [Without TCP flags, a port that was used again started no connection](bugs/exported-port-reuse-without-flags.md)
- [A reset confirmed a stranger, and a firewall's true answers confirmed nobody](bugs/exported-presence-taken-for-an-answer.md)
- [Records without standard addresses gave complete, empty spans](bugs/exported-records-without-addresses.md)
- [Refused connections vanished from spans whose starts can't be timed](bugs/exported-refusals-vanish.md)
- [Exported replies between two listed UDP ports are listed as calls](bugs/exported-replies-between-listed-ports.md)
- [A port scan of an exported host took gigabytes, again at each restart](bugs/exported-scan-fills-memory.md)
- [A stop lost the records that waited for a template](bugs/exported-sets-lost-at-stop.md)
- [One dropped segment made a stranger a confirmed client](bugs/exported-stranger-is-confirmed.md)
- [An exported connection on which only the server sent was not stored](bugs/exported-subscriber-dropped.md)
- [A silent exporter kept its collector at 503](bugs/exporter-keeps-its-collector-unhealthy.md)
- [Exporters' times were trusted too much](bugs/exporters-times-trusted.md)
- [Exports that were lost with a disk, or while a collector was down, were not counted](bugs/exports-lost-uncounted.md)
- [A collector that took exports could not start on a kernel without IPv6](bugs/exports-need-ipv6.md)
- [Exports were placed by a stale catalog, in complete spans](bugs/exports-placed-by-a-stale-catalog.md)
- [An export to two collectors was printed twice](bugs/exports-printed-twice.md)
- [Exported records wait in memory, and were counted before they were stored](bugs/exports-wait-in-memory.md)
- [A failed write or deletion was never made up for](bugs/failed-calls-that-were-swallowed.md)
- [A collector whose disk has failed stores no exports](bugs/failed-disk-stores-no-exports.md)
- [Exports that waited on a failed disk stayed unstored at a healthy peer](bugs/failed-disk-strands-waiting-exports.md)
- [Helm alone cannot remove two servers that never ran](bugs/failed-scale-up-cannot-be-undone.md)
- [A shard that worked nowhere for over 3 minutes lost reports](bugs/failed-shard-loses-reports.md)
- [A write error on one small file lost exports uncounted](bugs/failed-tally-loses-exports.md)
- [A new leader forgot that a relabelled pod is exempt](bugs/failover-forgot-a-pods-exemption.md)
- [A failover took a new client off the map](bugs/failover-unlists-new-client.md)
- [An answer that leaves just before a reply is taken to wait for it](bugs/false-wait-of-seed-9403.md)
- [A replaced controller in another site takes minutes to refill](bugs/far-controller-refills-slowly.md)
- [One controller's fast clock leaves nodes with certificates that have not begun](bugs/fast-clock-renews-into-future.md)
- [The rules dropped fast one-way datagrams to a translated shared address](bugs/fast-datagrams-to-a-shared-address.md)
- [The fault checker passed a cluster that stood still during one machine's fault](bugs/fault-checker-misses-a-standstill.md)
- [Both short fault tests failed in CI, probably with no breach](bugs/fault-tests-need-holds.md)
- [A peer's word that a run was finished hid flows that it had never seen](bugs/finished-run-hides-later-batches.md)
- [A crashed collector's waiting flows were filed by a later catalog](bugs/finished-run-takes-a-later-catalog.md)
- [One crash lost exported calls that were stored twice, and nothing counted them](bugs/finisher-lacks-what-the-run-knew.md)
- [After a catalog change, one crash made a site's collectors crash again and again](bugs/finisher-uses-a-freed-catalog.md)
- [A service at a floating address has no process between its requests](bugs/floating-address-quiet-spans.md)
- [Two floors of the witnesses' test were at their means](bugs/floors-of-witnesses-at-their-means.md)
- [Flow records gave a false `depends` beside traffic that they don't time](bugs/flow-records-beside-untimed-traffic.md)
- [Flow records give `depends` for a call that nobody awaits](bugs/flows-give-an-unawaited-call-a-dependency.md)
- [A collector that moved brought its old site's records along](bugs/folder-did-not-know-its-site.md)
- [A service whose first instance calls the others had over 2% of its requests held](bugs/followers-hold-their-leaders-calls.md)
- [After a restore, pods that had lived since the backup were confirmed outsiders](bugs/forgotten-pods-were-confirmed-outsiders.md)
- [A disk that forgot its promise let two leaders send plans](bugs/forgotten-promise-lets-two-lead.md)
- [A forgotten value left the servers' data behind](bugs/forgotten-values-left-data-behind.md)
- [Joining forked settings ended a renamed service's exemption](bugs/forked-rename-ends-exemption.md)
- [A form within the limit took over 100 times its size](bugs/form-takes-hundredfold-memory.md)
- [A failed formula was taken for a command](bugs/formula-error-as-command.md)
- [Controllers whose disks filled together stayed healthy](bugs/full-controllers-stay-healthy.md)
- [A queue that was always full passed for no queue](bugs/full-queue-passed-for-none.md)
- [No `helm upgrade` could raise the bound of servers that were full](bugs/full-servers-block-their-upgrade.md)
- [A gain that changes while its calls stay keeps its old interval](bugs/gain-changes-while-its-calls-stay.md)
- [A gain's interval leaves out the wait in a queue](bugs/gain-leaves-out-the-queue.md)
- [A gain stayed after the last calls had ended](bugs/gain-stayed-after-the-last-call.md)
- [Workloads that were long gone filled the catalog](bugs/gone-workloads-fill-the-catalog.md)
- [A server's goodbye is taken for an answer](bugs/goodbye-taken-for-an-answer.md)
- [A goodbye to a closed connection passed for an answer](bugs/goodbye-to-a-closed-connection.md)
- [With GRO, dropped datagrams counted as delivered](bugs/gro-lookup-taken-for-delivery.md)
- [A stranger became a client by sending to a group](bugs/group-stranger-becomes-client.md)
- [Large gRPC messages inflate a rate](bugs/grpc-window-updates-count-as-requests.md)
- [Guessed servers pushed out a real one's clients](bugs/guessed-servers-push-out-real-ones.md)
- [Half-closed connections were not listed](bugs/half-closed-connections-unlisted.md)
- [One controller's clock dated and numbered a takeover and a restore](bugs/head-dated-by-one-clock.md)
- [`health` added up different times, and called them now](bugs/health-added-up-different-times.md)
- [`health` counted the TCP handshake in a latency](bugs/health-counts-the-handshake.md)
- [The day's health was divided by the wrong time](bugs/health-day-counted-unseen-time.md)
- [`health` forgot a silent host](bugs/health-forgot-silent-hosts.md)
- [`health` hid the calls that timed out](bugs/health-hid-timeouts.md)
- [`health` showed no failure while a callee's machine was dead](bugs/health-missed-a-dead-machine.md)
- [`health` gave low rates after restarts](bugs/health-rates-after-restarts.md)
- [`health` takes a slow subscriber's push for a reply](bugs/health-takes-a-push-for-a-reply.md)
- [`health` timed TLS tickets in place of replies](bugs/health-timed-tls-tickets.md)
- [One resent SYN halved the rates from flow records](bugs/health-took-open-connections-for-idle.md)
- [Replacing two exporting collectors' disks in turn lost exports](bugs/healthy-before-exports-are-stored.md)
- [An empty collector said that it was healthy](bugs/healthy-before-refilled.md)
- [Heartbeats pay for holds on a service's own calls](bugs/heartbeats-pay-for-own-calls.md)
- [Held packets came back changed, and were lost](bugs/held-packets-came-back-changed.md)
- [`helm upgrade` replaced the agents before the servers](bugs/helm-upgrades-agents-first.md)
- [The command line forgot the highest version when the authority changed](bugs/highest-version-lost-with-the-authority.md)
- [Version numbers went back, and a pause vanished, when the controllers had only old disks](bugs/history-guessed-from-old-disks.md)
- [Replies held at the caller broke the callee's budget, the 5 ms and exemptions](bugs/holds-at-the-caller.md)
- [Holds went on for up to 6 s after two collectors' disks hung](bugs/holds-go-on-over-hung-disks.md)
- [Hosts that recorded only connections held replies that no test could read](bugs/holds-that-no-test-reads.md)
- [Holds went on while nothing could be analysed](bugs/holds-while-nothing-is-analysed.md)
- [The hooks misread a reply's arrival on Linux 6.1, and four rarer cases on any kernel](bugs/hooks-misread-older-kernels.md)
- [A host's blast radius was only that of its services](bugs/host-taken-for-its-services.md)
- [Tests of HTTP servers crashed when a request got no answer](bugs/http-tests-crash-without-an-answer.md)
- [A controller's hung disk held up publishing](bugs/hung-disk-holds-up-publishing.md)
- [A hung disk and a new leader leaked threads, and plans lapsed](bugs/hung-disk-leaks-threads.md)
- [While a collector's disk hung, its exports got no copy](bugs/hung-disk-stops-exports.md)
- [A TLS server that hung could look fast](bugs/hung-tls-server-looks-fast.md)
- [An idle connection behind a redirect was listed at the wrong port](bugs/idle-connection-behind-a-redirect.md)
- [An idle daemon lifted its host's egress limits](bugs/idle-daemon-lifts-egress-limits.md)
- [A detector that had lost its hosts stayed unhealthy](bugs/idle-detector-never-healthy.md)
- [An idle etcd that shrank from three members to one never served again](bugs/idle-etcd-forgets-a-removal.md)
- [An idle connection made suspects of a whole host for a day](bugs/idle-socket-made-suspects.md)
- [An idle standby was no instance](bugs/idle-standby-unguarded.md)
- [A young map had suspects that no real path explained](bugs/idle-workers-connections-had-no-owner.md)
- ["No delay passed" where a later request waits](bugs/ignored-replies-delay-later-requests.md)
- [Repeated calls made a false `inferred` row](bugs/inferred-from-repeated-calls.md)
- [Unknown rates made a false `inferred` row](bugs/inferred-from-unknown-rates.md)
- [Restarting nodes in the order that `init` listed them stalled](bugs/init-lists-controllers-before-etcd.md)
- [`init` lost an operator's edits, and didn't list all that it changed](bugs/init-overwrites-and-forgets.md)
- [After a failed `init`, the next run listed the new node late](bugs/interrupted-init-lists-wrong-order.md)
- [After an authority is replaced, no joined host can join again](bugs/join-again-after-new-authority.md)
- [`join` shows its token to a server of another authority](bugs/join-trusts-appended-authority.md)
- [A joined agent went on dialling collectors that had been removed](bugs/joined-agent-kept-old-collectors.md)
- [Joined agents lose controllers that move](bugs/joined-agents-lose-moved-controllers.md)
- [A list of JSON passed the bound on YAML](bugs/json-list-passes-yaml-bound.md)
- [A subscriber's keep-alive passed for the opening of a connection](bugs/keep-alive-passes-for-an-opening.md)
- [gRPC's pings crashed stalled nodes and broke slow uploads](bugs/keepalive-pings.md)
- [Each of a cluster's twelve followers could buffer a gibibyte](bugs/kubernetes-answers-had-a-gibibyte-each.md)
- [A caller's tests could keep a quiet service's own call unproved for good](bugs/lab-proves-its-last-call-late.md)
- [A detector that was far behind reported a few seconds of lag](bugs/lag-counts-only-what-was-listed.md)
- [One lagging member had a healthy etcd founded anew](bugs/lagging-member-erases-etcd.md)
- [An install with larger volumes started empty beside the old ones](bugs/larger-claim-passes-over-its-volume.md)
- [A stopped agent's last calls stayed off the map for ten minutes](bugs/last-span-unlisted.md)
- [One POST with a late body stopped a service's held calls for good](bugs/late-body-stopped-held-calls.md)
- [The proof of a shared process's late call gave a service its neighbour's call](bugs/late-call-false-in-shared-process.md)
- [With flow records, a server's late close passed for its answer](bugs/late-close-passed-for-an-answer.md)
- [After a collector's restart, an answered call was only in doubt](bugs/late-exported-answer-dropped.md)
- [Late exported records were thrown away, and their spans stayed complete](bugs/late-exported-records.md)
- [A restart could take the calls of a host with only late records off the map](bugs/late-only-host-forgotten.md)
- [Without etcd, an outdated pause undid a resume](bugs/late-pause-without-etcd.md)
- [A long outage of etcd lost the calls that had been read out of turn](bugs/late-reports-dropped-unsaved.md)
- [Old counts passed for new after an outage](bugs/late-reports-passed-for-new.md)
- [A detector kept every late report while leaders changed often](bugs/late-reports-pile-up.md)
- [One round by a wrong clock erased the day's clients](bugs/leader-clock-expired-clients.md)
- [A failed uninstall left a DaemonSet that erased the next install's data at each reboot](bugs/leftover-sweeper-wiped-servers.md)
- [Accepted budgets blocked the next takeover, and retired services wedged the catalog](bugs/limits-on-input-not-on-what-is-stored.md)
- [Acknowledged batches were listed, but not read back](bugs/listed-but-not-read-back.md)
- [Listing a container's address on one host cut callers at that address on the others](bugs/listed-container-cuts-its-namesakes.md)
- [A container's address in the catalog got a floating address's client cut](bugs/listed-container-hides-a-floating-address.md)
- [A node that once ran out of descriptors never accepted again](bugs/listener-dies-without-descriptors.md)
- [Listing an adopted service dropped its exemption](bugs/listing-dropped-an-exemption.md)
- [With exports, a call to a neighbour is missed as a door](bugs/local-call-is-no-door.md)
- [With connections alone, a local service got its client's next call](bugs/local-callee-gets-its-clients-call.md)
- [A client on the same host switched off the check for a neighbour in step](bugs/local-client-hides-neighbour-in-step.md)
- [The fault test counted a call between a host's own containers twice](bugs/local-container-calls-miss-from-sealed-spans.md)
- [The default rules cut containers that call a service on their own host](bugs/local-containers-address-lost.md)
- [A locked-down kernel's refusal was blamed on its version](bugs/lockdown-blamed-on-the-version.md)
- [A lone survivor judged one span of a lost peer's flows](bugs/lone-survivor-judges-one-span.md)
- [A collector whose only peer died hid stored exports, and the query succeeded](bugs/lone-taker-hides-stored-exports.md)
- [A worker with a long command got other workers' calls](bugs/long-command-takes-other-workers.md)
- [After many large commands, etcd's members could not restart](bugs/long-etcd-log-blocks-restart.md)
- [A long history could never be restored](bugs/long-history-never-restores.md)
- [The losing marks of a step over a Unix socket went missing](bugs/losing-marks-of-a-unix-step-went-missing.md)
- [A second lost disk counted the first one's exports again](bugs/lost-disk-counted-again.md)
- [One old file that every controller had lost failed every later backup](bugs/lost-file-blocks-backups.md)
- [The cure for one lost file discarded all later versions](bugs/lost-file-procedure-discards-map.md)
- [One machine that lost large packets left the cluster without a leader](bugs/lost-large-packets-stop-etcd.md)
- [One lost release cuts off all versions and tests before it](bugs/lost-release-cuts-off-the-past.md)
- [After a lost release was given up, `new_since` called an old caller new](bugs/lost-release-makes-old-caller-new.md)
- [A connection that has no route is no refusal](bugs/lost-route-is-no-refusal.md)
- [Spans that an outdated template had misread stayed complete](bugs/lost-template-misreads-exports.md)
- [A UDP client on a low port was listed as its server's server](bugs/low-port-client-turned-around.md)
- [One host's calls to many addresses stopped the map](bugs/many-addresses-hang-controller.md)
- [With 40,000 services and 200 rules, `check` and the scrape never answered](bugs/many-rules-stop-check.md)
- [A measured share stayed when more requests waited](bugs/measured-share-never-rises.md)
- [`init --move` resets an edited page address, and ignores the new site's retention](bugs/move-resets-settings.md)
- [A client of a moved address was confirmed for the service that had lost it](bugs/moved-address-keeps-old-service.md)
- [A caller that the catalog had moved was allowed, and cut off](bugs/moved-caller-cut-off.md)
- [Moving a collector to another site mixed the two sites' records](bugs/moved-collector-mixes-sites.md)
- [Moving collectors dropped their edited retention, and records were deleted](bugs/moved-nodes-forget-their-settings.md)
- [A shared address lost its clients when it moved to another host's entry](bugs/moved-shared-address-loses-clients.md)
- [A Unix client with a name of its own was not recorded](bugs/named-unix-client-unseen.md)
- [A name could add Kubernetes policies, or spoil XML](bugs/names-break-out-of-text.md)
- [Lowering a budget started holds on a namesake](bugs/namesakes-budget-ended-a-watch.md)
- [Deleting the namespace deleted a storage class's volumes](bugs/namespace-takes-volumes.md)
- [Naming a running cluster stopped its map and ended its exemptions](bugs/naming-a-running-cluster.md)
- [A neighbour in step, behind a shared lock, is taken for the caller](bugs/neighbour-in-step-behind-a-lock.md)
- [A second program on an adopted port was taken for the first](bugs/neighbour-on-the-same-port.md)
- [A neighbour's wait for a service that calls itself could never be proved](bugs/neighbours-of-a-self-caller-get-no-marks.md)
- [Nested jumps took all of the API's threads](bugs/nested-jumps-hang-api.md)
- [A host with IPv6 had complete spans by NetFlow v5](bugs/netflow-v5-hides-ipv6.md)
- [A restarted collector never caught up while a peer was dead](bugs/never-caught-up-without-a-dead-peer.md)
- [A client left the map when its host got an agent](bugs/new-agent-hides-socket-client.md)
- [A new caller on a retired service's port passed for the old one](bugs/new-caller-on-a-reused-port.md)
- [A new collector did not inherit `message_retention_minutes`](bugs/new-collector-thinned-messages-early.md)
- [Adding a controller lost the saved day of health](bugs/new-controller-loses-the-days-health.md)
- [A new controller could delete the history that the others kept](bugs/new-controller-shortens-history.md)
- [Replacing the key of a host set up by `init` adopted all its programs](bugs/new-key-adopted-everything.md)
- [A new leader gave a restarted pod its address for a time when another had it](bugs/new-leader-backdated-a-pods-address.md)
- [An exempt program's new process was held while the old one ran, and for good after a failover](bugs/new-leader-forgets-an-overlap.md)
- [A new leader gave a dead host's old rate for another minute](bugs/new-leader-keeps-dead-hosts-rate.md)
- [After 410 Gone, the watch vouched for time that it had missed](bugs/new-list-vouched-for-an-outage.md)
- [A program that took a listed port at once had its first requests held](bugs/new-listener-was-held.md)
- [A program that changed its name, unit or port lost its exemption](bugs/new-name-dropped-an-exemption.md)
- [A rule with `new_since` stopped being checked after 90 days](bugs/new-since-dies-with-expiry.md)
- [`new_since` took an old caller for a new one](bugs/new-since-flags-old-caller.md)
- [`RipplemapNoLeader` never fired when etcd lost its quorum](bugs/no-leader-alert-silent.md)
- [The shipped Prometheus job paged for a missing leader](bugs/no-leader-alert-without-its-job.md)
- [The budget had no slack, and a client could have five holds in a row](bugs/no-slack-in-the-budget.md)
- [With joining off, a container's address stayed open and rules adopted nothing](bugs/no-survey-without-joining.md)
- [Under Enterprise Linux 8's systemd, no node could start a thread](bugs/no-thread-starts-under-an-old-systemd.md)
- [`no-wait` for a service whose every answer waits for a callback](bugs/no-wait-beside-a-callback.md)
- [`no-wait` while every answer waits through an unlisted balancer](bugs/no-wait-beside-an-unlisted-balancer.md)
- [`no-wait` while requests wait for another worker's call](bugs/no-wait-beside-another-workers-call.md)
- [`no-wait` while a quarter of the requests wait, if those take over 6 s](bugs/no-wait-beside-long-requests.md)
- ["No wait" for pairs that wait](bugs/no-wait-from-the-rows-alone.md)
- [`no-wait` though an instance that can't be followed waits in every request](bugs/no-wait-though-an-instance-is-not-followed.md)
- [During an upgrade, `health` counted no connection that timed out](bugs/old-agents-timeouts-are-no-refusals.md)
- [A dead agent's old flow hid what the server saw of its host](bugs/old-flow-hid-the-servers-records.md)
- [A returning controller's old pause undid a resume](bugs/old-pause-undoes-resume.md)
- [One reply that was older than the agent stopped a service's holds for ten minutes](bugs/old-reply-stops-all-local-holds.md)
- [A version from 0.3.1 prints its one-way senders as confirmed](bugs/old-versions-call-doubts-confirmed.md)
- [Reads of old versions multiplied a controller's memory](bugs/old-versions-fill-memory.md)
- [One answered query made the rules cut a group's true clients](bugs/one-answer-cuts-groups-clients.md)
- [A leaked certificate works until its authority is replaced](bugs/one-certificate-cannot-be-revoked.md)
- [One node's address could stop all new names](bugs/one-clash-stopped-new-names.md)
- [One damaged old file made a whole backup unrestorable](bugs/one-damaged-file-blocks-restore.md)
- [One fetch from the outer of two local proxies left a service with no holds](bugs/one-fetch-stopped-holds-behind-two-proxies.md)
- [One collector's short message retention won over two that kept messages for a day](bugs/one-short-message-retention-wins.md)
- [One span could kill every detector in turn](bugs/one-span-could-kill-every-detector.md)
- [One join token added any number of hosts](bugs/one-token-adds-any-number-of-hosts.md)
- [One version, saved with the rates of two times, was taken for two maps](bugs/one-version-with-later-rates-refused.md)
- [A cluster's only etcd member stayed unhealthy after a move](bugs/only-etcd-member-moves.md)
- [The API's description lacks one operation and one status](bugs/openapi-lacks-a-post.md)
- [An option's value passed for an interpreter's script](bugs/option-taken-for-the-script.md)
- [A retired host kept its old rule file](bugs/out-keeps-retired-hosts-rules.md)
- [An outage at a daily job's hour took the job off the map](bugs/outage-forgets-a-daily-client.md)
- [The outside check allowed more than the manual promises](bugs/outside-check-was-looser-than-the-promises.md)
- [An outside client is listed twice after its server's name changes](bugs/outside-client-listed-twice.md)
- [An exemption did not follow a new process that started before the old one stopped](bugs/overlapping-deploy-dropped-an-exemption.md)
- [A node's calls from its overlay's address were an outside client's](bugs/overlay-address-was-an-outsider.md)
- [An overloaded collector dropped most exports, and said that all was well](bugs/overload-drops-exports-in-silence.md)
- [`status` forgets an overrun when collectors' disks are replaced in turn](bugs/overrun-count-lost-with-disks.md)
- [A hold of over 5 ms could go uncounted](bugs/overruns-uncounted.md)
- [A service that calls itself through a local proxy had over 2% of its requests held](bugs/own-calls-through-a-local-proxy.md)
- [One look at the agent's `/healthz` withdraws a true `calls`](bugs/own-health-check-withdraws-a-call.md)
- [Calls that were under way as an agent started stopped `--egress` policies](bugs/ownerless-record-stops-egress-policies.md)
- [The page differed from the commands, and from its own controls](bugs/page-differs-from-commands.md)
- [The page left out what the commands say](bugs/page-left-out-what-commands-say.md)
- [With DNS names that have only IPv6 addresses, the API and the page were out of reach](bugs/page-not-on-ipv6.md)
- [A parent's ports were taken for its children's](bugs/parents-ports-taken-for-childrens.md)
- [One controller's stalled disk held up `pause` for 20 seconds](bugs/pause-behind-a-stalled-disk.md)
- [While one site was cut off, `pause` hung without a word](bugs/pause-hangs-beside-a-cut-off-site.md)
- [A new pause lapsed if one disk was put back while another controller was away](bugs/pause-lapses-on-an-old-disk.md)
- [`pause` failed while the cluster waited for `restore`](bugs/pause-refused-before-a-restore.md)
- [A collector took a peer that names no kernel for one that had not answered](bugs/peer-without-a-kernel.md)
- [A percentile could be over a fifth off](bugs/percentile-over-a-fifth-off.md)
- [A perimeter cut declared calls, and a rule against one was kept](bugs/perimeter-cut-declared-calls.md)
- [Requests in three writes got a third of their gain](bugs/pieces-of-a-request-shrink-its-gain.md)
- [HTTP/2's pings make gRPC requests too dear to hold](bugs/pings-price-out-grpc-requests.md)
- [Asking pmacct for finer times left its flows with none](bugs/pmacct-microseconds-skipped.md)
- [An agent's Kubernetes token is shown to other clusters](bugs/pod-token-shown-to-other-clusters.md)
- [The calls of pods that might be exempt were held](bugs/pods-that-might-be-exempt-were-held.md)
- [The Kubernetes policies did other things than their verdicts said](bugs/policies-against-the-specification.md)
- [Policies assumed today's labels, today's nodes and one network plugin](bugs/policies-assume-todays-cluster.md)
- [Policies cut a pod that called an external address or a hostPort](bugs/policy-cuts-masqueraded-pod.md)
- [Policies ignored a selector's expressions](bugs/policy-ignores-match-expressions.md)
- [A pool's new connections passed for an exported host's requests](bugs/pooled-connections-pass-for-requests.md)
- [A dependency behind a pooler's Unix socket became "0%, measured"](bugs/pooler-zeroed-a-measured-share.md)
- [After the clocks had once been ahead, nothing was mapped until the real time got there](bugs/positions-in-the-future.md)
- [A power cut just after `init` emptied its files](bugs/power-cut-empties-inits-files.md)
- [A detector presumed that records had been read](bugs/presumed-read.md)
- [The rules' priority tags were lost to other firewalls, or left on packets](bugs/priority-tags-met-other-rules.md)
- [Health checks to a server with no agent were listed nowhere](bugs/probes-listed-nowhere.md)
- [The agent could not start on Debian 12's own kernel](bugs/programs-refused-by-linux-6.1.md)
- [Strict rules cut a proved caller that sent from a second address](bugs/proved-caller-from-unlisted-address.md)
- [Pulses let a client's holds run far ahead of its share](bugs/pulses-run-ahead-of-a-clients-share.md)
- [A push after an acknowledgement passed for an answer](bugs/push-taken-for-an-answer.md)
- [`flows query --service` missed the records from before a rename](bugs/query-by-service-misses-renamed.md)
- [A query from a service's port number made the resolver its client](bugs/query-from-a-services-port-number.md)
- [`flows query` gave up at once if every collector was slow to list](bugs/query-impatient-when-all-are-slow.md)
- [With connections alone, a quick service behind a neighbour was proved by luck](bugs/quick-local-callee-proved-by-luck.md)
- [A busy port leaves no holds for a quiet one](bugs/quiet-port-never-held.md)
- [A renamed or newly listed service had too low a rate](bugs/rate-of-a-newly-listed-service.md)
- [A call's rate shrank when its owner became known](bugs/rate-shrinks-when-owners-appear.md)
- [Rates froze, and rules stayed kept, while no version could be published](bugs/rates-freeze-without-collectors.md)
- [A passing read error made a collector forget records](bugs/read-error-forgets-records.md)
- [A reader could read every flow record](bugs/reader-reads-records.md)
- [Records that came after their span's turn never reached the map](bugs/records-behind-the-cursor.md)
- [A UDP service behind a redirect had no process](bugs/redirected-udp-server-has-no-owner.md)
- [`health` counted a refusal that the client made good](bugs/refusal-before-a-fallback.md)
- [Refusals went to the wrong caller, or to none](bugs/refusals-had-no-owner.md)
- [The guard for translated shared addresses changed calls that it allowed](bugs/refused-call-cuts-calls-to-its-backend.md)
- [On hosts that are refused holds, `why` and `coverage` blame something else](bugs/refused-hosts-are-not-named-as-the-obstacle.md)
- [An `init --remove` that was refused still set the node's folder aside](bugs/refused-init-sets-a-folder-aside.md)
- [The alert for a refusing collector didn't fire for a full disk](bugs/refusing-alert-silent.md)
- [After the namespace was deleted, a new install never started](bugs/reinstall-hung-after-namespace-deleted.md)
- [An agent that joins again in another site never starts](bugs/rejoined-agent-never-starts.md)
- [A removal stored a constant for its evidence](bugs/removal-stored-a-constant.md)
- [A removed node that booted again broke the cluster](bugs/removed-node-boots-back-in.md)
- [Renaming an exempt service ended its exemption](bugs/rename-ends-exemption.md)
- [After a rule renamed a service, its perimeter was written empty](bugs/rename-lifted-a-perimeter.md)
- [A renamed service was ranked and needed under both names](bugs/renamed-service-stayed-as-a-ghost.md)
- [A renamed instance on a silent host could not be exempted](bugs/renamed-silent-instance-could-not-be-exempted.md)
- [A command forgot the highest version once it had renewed the authority](bugs/renewed-authority-forgot-highest-version.md)
- [After an interrupted restore, nothing said that the last catalog was lost](bugs/repeated-restore-hides-a-lost-catalog.md)
- [A collector on an empty disk showed no gap for the exports that it had missed](bugs/replaced-collector-hides-outage.md)
- [`init` refused to replace a node under its old name](bugs/replacement-taken-for-a-move.md)
- [Other sites went on holding replies for a site that had lost its collectors](bugs/replies-held-for-a-site-without-collectors.md)
- [A UDP reply from another address than was dialed was proved as a call](bugs/reply-from-another-address.md)
- [A request that came in a SYN was not recorded](bugs/request-in-a-syn-unrecorded.md)
- [A health check's time passed for the service's](bugs/request-time-is-the-monitors.md)
- [A form took gigabytes, and its work went on after its client had left](bugs/requests-outlive-their-clients.md)
- [With flow records, each resent SYN was another refusal](bugs/resent-syns-multiply-refusals.md)
- [HAProxy's health checks were on no map, so the rules took its backup server down](bugs/reset-after-handshake-taken-for-refusal.md)
- [Restarting the agent ended its rest](bugs/restart-ended-a-rest.md)
- [An agent's restart erased its overruns from `status`](bugs/restart-erases-overruns.md)
- [After an agent's restart, one request was held 14 times](bugs/restart-holds-one-request-many-times.md)
- [After a service had had many clients, a restarted detector died for memory at every start](bugs/restarted-detector-runs-out-of-memory.md)
- [An exempt pod was held while it started again in a new sandbox](bugs/restarted-exempt-pod-was-held.md)
- [Restarts of a detector kept an old rate current](bugs/restarts-keep-an-old-rate.md)
- [A retest with no bets removed true edges](bugs/resting-hosts-retest-removed-true-edges.md)
- [A restore dropped the backup's rules](bugs/restore-drops-exemption-rules.md)
- [A restore dropped the hosts that had joined since the backup](bugs/restore-drops-joined-hosts.md)
- [`restore` dropped a new cluster's pause and exemption](bugs/restore-drops-new-clusters-pause.md)
- [After a restore, a port's new service was seen to make the old one's calls](bugs/restore-forgets-earlier-catalogs.md)
- [After a restore, two keys could hold one host's name](bugs/restore-gives-a-name-two-keys.md)
- [A restore retired services, loosened the false rate, and used numbers again](bugs/restore-guesses-what-is-newer.md)
- [A restore guessed which rules were newer, so it dropped exemptions and revived deleted calls](bugs/restore-guesses-which-rules-are-newer.md)
- [`restore` loosened a false rate that had been set to the default](bugs/restore-ignores-a-chosen-default.md)
- [A restore took expired records for read ones](bugs/restore-ignores-expired-records.md)
- [A host that joined again in another site after the backup stayed in the old one](bugs/restore-keeps-a-rejoined-hosts-old-site.md)
- [After a restore, `new_since` called an old caller new](bugs/restore-makes-old-caller-new.md)
- [A restore that renamed a service ended its exemption](bugs/restore-renames-past-exemption.md)
- [`restore` replaced a live map that had no proved edge, without `--replace`](bugs/restore-replaces-seen-calls.md)
- [One clash between two catalogs made `restore` retire all that only the backup had](bugs/restore-retires-on-one-clash.md)
- [After a restore, records from before the last `catalog apply` had no names](bugs/restore-skips-a-catalog-version.md)
- [After a restore, old records were tested under the wrong names](bugs/restore-tests-with-an-old-catalog.md)
- [After a restore, records counted as read while both their holders were out](bugs/restore-trusts-refilling-collector.md)
- [A restore after a loss of the servers makes revoked keys good again](bugs/restore-undoes-revocations.md)
- [After a restore, an exempt service was held under its older name](bugs/restore-voids-an-exemption.md)
- [Just after a restore, a perimeter left out a known client](bugs/restored-map-lacks-clients.md)
- [An older `resume` undoes a pause made while the cluster has no settings](bugs/resume-undoes-an-early-pause.md)
- [An etcd member resumed from a snapshot of a running machine votes with an old log](bugs/resumed-virtual-machine.md)
- [A retired caller stopped its callees' rules from being written](bugs/retired-caller-stops-rules.md)
- [A retired host's job was cut without a word](bugs/retired-hosts-job-is-cut.md)
- [Retries fed an overload](bugs/retries-feed-overload.md)
- [A local port that was used again passed for an open connection](bugs/reused-local-port-passes-for-a-pool.md)
- [An exempt unit was held on a port that it shared](bugs/reuseport-exempt-unit-held.md)
- [Reverse lookups that did not finish passed for addresses without names](bugs/reverse-dns-cut-short.md)
- [Lines of the reviewed list opened too little or too much](bugs/reviewed-lines-misread.md)
- [Rebuilding every host fills the list of revocations](bugs/revocations-fill-up.md)
- [While a cluster waits for a restore, a revoked operator's key is obeyed](bugs/revoked-key-starts-afresh.md)
- [A host whose unanswered join was revoked could never join](bugs/revoked-pending-key-blocks-joining.md)
- [Commands trust a revoked server, and open connections to one last](bugs/revoked-server-keeps-connections.md)
- [`revoke tokens` misses a token that was made while the clock was fast](bugs/revoked-token-survives-fast-clock.md)
- [Rounded starts made an outside server a client](bugs/rounded-starts-turn-a-call-round.md)
- [A route's test record holds rounds, not trials](bugs/routes-record-rounds-not-trials.md)
- [A rule was kept while nobody watched](bugs/rule-kept-while-host-is-silent.md)
- [A rule was kept though calls through an ignored interface broke it](bugs/rule-kept-with-an-ignored-interface.md)
- [An exemption by port missed a program whose UDP port was idle](bugs/rule-misses-an-idle-udp-port.md)
- [A dependency through an unlisted proxy was no suspect](bugs/rule-misses-unlisted-proxy.md)
- [A rule against a call was kept while a sidecar carried it](bugs/rule-on-calls-misses-a-proxy.md)
- [The rules cut the replies to a service's own UDP subscription](bugs/rules-cut-udp-subscription.md)
- [Rules guarded addresses, though services listen on hosts](bugs/rules-guard-only-listed-addresses.md)
- [Rules were written though they warned that they were wrong](bugs/rules-written-despite-their-warnings.md)
- [The runbook waited for a full collector that could not get healthy](bugs/runbook-waits-for-a-full-collector.md)
- [Adding controllers to a cluster of one, in `init`'s order, never ended](bugs/second-controller-never-healthy.md)
- [A gain's upper end took a first query for a handshake](bugs/second-query-passed-for-a-handshake.md)
- [A server's records could fill its Kubernetes node](bugs/server-folder-has-no-bound.md)
- [A synchronous standby had no blast radius](bugs/server-waits-for-its-client.md)
- [A Service with no endpoints looked idle](bugs/service-with-no-endpoints-looked-idle.md)
- [Exports that waited for their template had one copy](bugs/sets-before-a-template-have-one-copy.md)
- [Pauses on old disks made a confirmed exemption vanish](bugs/settings-forked-on-old-disks.md)
- [A controller gave an earlier revision of the settings](bugs/settings-revision-goes-back.md)
- [A blast radius took its share from one path, and from counts of calls](bugs/share-from-one-path.md)
- [A share was "measured" though only a part of it was](bugs/share-measured-in-part.md)
- [Another host's answer at a shared address was taken for a guest's](bugs/shared-address-answer-taken-for-a-guests.md)
- [A service behind a redirect to the same port had no process](bugs/shared-address-redirected-to-its-port.md)
- [The rules for a shared address cut its callers' other calls](bugs/shared-address-rules-cut-other-calls.md)
- [The rules guessed wrongly whether a call to a shared address had been translated](bugs/shared-address-taken-for-untranslated.md)
- [A short connection is assumed to carry one call](bugs/short-connection-used-again.md)
- [One host's short longest request replaced another's default](bugs/short-longest-request-won.md)
- [Short queries passed for HTTP/2's pings](bugs/short-queries-passed-for-pings.md)
- [Subscribers with short sessions borrowed other clients' proof](bugs/short-subscribers-borrow-a-proof.md)
- [Connections that timed out just after a span's end lost their caller](bugs/short-timeouts-lost-their-caller.md)
- [A change that `status` had shown could vanish](bugs/shown-change-vanishes.md)
- [An inbound sidecar doubled a service's rate](bugs/sidecar-doubles-a-rate.md)
- [A sidecar halves a service's estimated gain](bugs/sidecar-halves-the-estimated-gain.md)
- [A sidecar hid a forbidden call](bugs/sidecar-hides-forbidden-call.md)
- [A day of silence counts records from before the caller moved](bugs/silence-counted-from-before-a-move.md)
- [Ten minutes after an agent died, answers were sure again](bugs/silence-ends-an-instance.md)
- [The agent's own connection stopped the holds on a host's local calls for ten minutes](bugs/silent-connection-stops-all-local-holds.md)
- [A silent exporter's last records are missing from queries for 5 minutes](bugs/silent-exporters-last-records-wait.md)
- [An exporter's dead process was forgotten after five minutes](bugs/silent-exporting-process-forgotten.md)
- [Any silent host inflated other services' gains](bugs/silent-host-inflated-gains.md)
- [Calls to a silent host kept their adopted service's name](bugs/silent-hosts-ports-keep-their-names.md)
- [Restarted collectors took their own short retention for the site's](bugs/silent-peers-retention-guessed.md)
- [The simulator took a false rate that a cluster refuses](bugs/simulator-false-rate-too-high.md)
- [A collector that changed only its site was listed after the peers that wait for it](bugs/site-move-rollout-hangs.md)
- [Slips and odd callers passed for rules that are kept](bugs/slips-pass-for-kept-rules.md)
- [One host's slow clock made `health` give `?`](bugs/slow-clock-ends-health.md)
- [Records of a host whose clock is behind by more than the retention expired at once](bugs/slow-clock-records-expire-at-once.md)
- [A collector with a slow disk seemed quick, and drew agents from the others](bugs/slow-disk-seems-quick.md)
- [A handshake that outlasts its exporter's timeout is also a refusal](bugs/slow-exported-handshake-also-refused.md)
- [Connections that opened slowly were called refused](bugs/slow-handshake-stored-as-refused.md)
- [A slow `flows query` failed when its oldest minute expired](bugs/slow-query-meets-expiry.md)
- [The rate of a slow call can be over 10% off](bugs/slow-rates-are-over-a-tenth-off.md)
- [A resume that was slow to reach a controller overrode a pause made meanwhile](bugs/slow-resume-follows-a-pause.md)
- [A collector's small files could be torn, or read as zero](bugs/small-files-overwritten-in-place.md)
- [A program's own socket pair was taken for a call](bugs/socket-pair-taken-for-a-call.md)
- [The tests with softflowd ran out of time on a machine that stalls](bugs/softflowd-test-misses-a-drives.md)
- [A span was read with a catalog from after its time](bugs/span-read-with-a-later-catalog.md)
- [A detector skipped the spans on collectors that it could not reach](bugs/spans-on-unreached-collectors-skipped.md)
- [Calls that an operator had spared were held](bugs/spared-clients-were-held.md)
- [An instance that left an exempt service lost the exemption](bugs/split-ended-an-exemption.md)
- [A connection whose first record ended in its handshake was stored as refused](bugs/split-handshake-taken-for-a-refusal.md)
- [After a rule split an adopted service, the old name's false edges stayed fresh](bugs/split-kept-a-false-edge.md)
- [A config from before a site was added skipped that site's records in silence](bugs/stale-config-skips-a-site.md)
- [A stand-in stayed the service after its address had left](bugs/stand-in-stays-the-service.md)
- [An exempt pod's calls were held while its postStart hook ran](bugs/starting-exempt-pod-was-held.md)
- [Controllers that were all short of CPU passed the lead round](bugs/starved-controllers-pass-the-lead.md)
- [An etcd that was starved of CPU was founded anew for ever](bugs/starved-etcd-is-founded-for-ever.md)
- [A restart just after a change of the catalog lost the clients of a moved port](bugs/state-named-with-a-newer-catalog.md)
- [`status` missed a controller's hung disk, and blamed a sound detector](bugs/status-knew-only-its-own-controller.md)
- [`status` said that experiments were paused while requests were held](bugs/status-paused-while-holding.md)
- [A new leader said that sites were running though no detector was](bugs/status-running-without-detectors.md)
- [`status` gave an earlier revision, without a confirmed exemption](bugs/status-takes-back-a-confirmed-exemption.md)
- [The stored evidence of a `depends` didn't prove it](bugs/steps-of-a-chain-were-not-proved.md)
- [Rules that were written while a container was stopped left its own address open](bugs/stopped-container-lost-its-address.md)
- [A stopped service lost its edges to an instance that had been split off](bugs/stopped-service-taken-for-renamed.md)
- [A stopping agent keeps the kernel's lock on interfaces for half a second](bugs/stopping-agent-keeps-the-interface-lock.md)
- [Clients with no token made the API refuse every large answer](bugs/strangers-block-large-answers.md)
- [A stray comma filled a controller's memory](bugs/stray-comma-fills-controller.md)
- [A streamed answer was held many times, and earned its client credit](bugs/streamed-answer-held-many-times.md)
- [Strict egress rules spared a limited host's own container](bugs/strict-egress-spared-a-container.md)
- [systemd-resolved passed for a listed DNS server on its host](bugs/stub-resolver-taken-for-dns-server.md)
- [A subscriber kept the proof that its earlier requests had earned](bugs/subscriber-keeps-its-requests-proof.md)
- [A subscriber won its bets by being slower than another client](bugs/subscriber-slower-than-a-loop.md)
- [A swap on a shared call held up many requests, and was charged as one](bugs/swap-of-a-shared-call-charged-once.md)
- [A term could begin without a confirmed pause or exemption](bugs/term-begins-without-a-pause.md)
- [A test expected both ends to list a reply whose request came before the agent](bugs/test-expects-a-reply-from-before-the-agent.md)
- [`test` gave `no-wait` from the old samples of a second path](bugs/test-kept-the-old-no-wait-of-a-second-path.md)
- [The test of a detector that is cut off had a race](bugs/test-of-a-cut-off-detector-had-a-race.md)
- [`test` returns an earlier result, and tests nothing](bugs/test-repeats-an-old-result.md)
- [Tests demanded holds from hosts that may not hold](bugs/tests-demanded-forbidden-holds.md)
- [Three tests failed now and then](bugs/tests-that-fail-on-a-stalled-machine.md)
- [The answer, the dry run and the comparison each guessed what the rules do](bugs/three-models-of-the-firewall.md)
- [The kernel's tick was taken for a timer of the process](bugs/ticks-taken-for-timers.md)
- [An answer whose timer a reply wakes is taken to wait](bugs/timer-woken-by-a-reply.md)
- [Any token takes the name of a host whose key was revoked and replaced](bugs/token-takes-rekeyed-name.md)
- [Each run of a job in a transient unit became a service](bugs/transient-units-adopted.md)
- [Refusals through a translated address lost their caller](bugs/translated-refusals-lost-their-caller.md)
- [A translation outlived its connection](bugs/translations-outlive-connections.md)
- [A transparent proxy's clients were taken for its own host](bugs/transparent-proxy-loses-its-clients.md)
- [A trial is joined to another owner's reply](bugs/trial-joined-to-another-owners-reply.md)
- [A trial missed a busy UDP client](bugs/trial-misses-busy-udp-client.md)
- [The tutorial's perimeter admitted the office](bugs/tutorial-admits-office.md)
- [Two dead collectors paused a site for good, even of five](bugs/two-dead-collectors-pause-a-site.md)
- [With two of five collectors gone, a restarted host went unread for nine minutes](bugs/two-lost-collectors-stall-a-host.md)
- [The replies to two calls shared one link](bugs/two-replies-shared-one-link.md)
- [A request whose body follows its header counts twice](bugs/two-writes-double-the-rate.md)
- [A UDP program on a TCP service's number was proved as that service](bugs/udp-neighbour-proved-as-tcp-service.md)
- [Calls from port 53, and replies from a new port, are listed the wrong way](bugs/udp-roles-by-port.md)
- [A UDP stranger gave a service of both protocols a false edge](bugs/udp-stranger-under-a-wildcard.md)
- [One HTTP request without credentials killed a controller, or filled any node's memory](bugs/unbounded-http-requests.md)
- [A refused query blamed the collectors, and `49 152` became two ports](bugs/unclear-refusals.md)
- [`status` can show a change that is never confirmed, and its revision is then used again](bugs/unconfirmed-settings-are-shown.md)
- [A back end was called an entry point](bugs/uncounted-pool-made-an-entry-point.md)
- [A container's service got the calls of another whose published port nobody dialed](bugs/undialed-published-port.md)
- [An uninstall packed an empty folder, and the next install erased the real one](bugs/uninstall-packed-the-wrong-folder.md)
- [A unit that turned out to hold two servers left a name on which rules were kept](bugs/unit-with-two-servers-left-a-ghost.md)
- [Behind a Unix socket every call had a gain of 1](bugs/unix-service-has-no-rate.md)
- [A service behind a Unix socket had 8% of its requests held](bugs/unix-service-not-charged-for-held-calls.md)
- [A server that every request needs was "under 0.1%"](bugs/unknown-rate-taken-for-zero.md)
- [A leader that nobody could connect to kept the lead](bugs/unreachable-leader-keeps-leading.md)
- [One failed read of `head` destroyed a lone controller's map](bugs/unread-head-is-overwritten.md)
- [An interpreter whose script was unread passed for any other](bugs/unread-script-passed-for-any-other.md)
- [Spans that could not be tested were never read](bugs/unread-spans-hid-their-clients.md)
- [A file of waiting exports that could not be read was deleted](bugs/unread-waiting-exports-deleted.md)
- [One unreadable file stopped a whole restore, or a whole collector](bugs/unreadable-file-stops-too-much.md)
- [Unrelated programs with one name became one service](bugs/unrelated-programs-share-a-name.md)
- [A span could be complete with traffic missing](bugs/unseen-traffic-in-complete-spans.md)
- [UDP was open where the host did not track it](bugs/untracked-udp-unguarded.md)
- [`up --catalog` silently ignored the file from its second run on](bugs/up-ignores-catalog.md)
- [`up` asked for a restore only as it stopped the cluster](bugs/up-stops-what-restore-needs.md)
- [The upgrade from 0.4.0 dropped an exemption by command](bugs/upgrade-dropped-a-command-exemption.md)
- [The upgrade from 0.3.0 dropped up to a minute of each host's clients](bugs/upgrade-drops-a-minute-of-clients.md)
- [An upgrade didn't give the agents their new settings](bugs/upgrade-kept-agents-old-settings.md)
- [The upgrade steps lost a collector's waiting exports](bugs/upgrade-loses-waiting-exports.md)
- [With one server away, an upgrade ended all the others at once](bugs/upgrade-restarted-all-servers.md)
- [A used-up token admitted hosts under removed hosts' names](bugs/used-up-token-took-old-names.md)
- [`critical` gave far too few users' requests behind a host that only an exporter records](bugs/users-requests-too-low.md)
- [`verify` passes an edge with no trials, and fails an honest saved map](bugs/verify-trusts-the-edge.md)
- [Some answers skipped the guard against older versions, or hid a pause](bugs/version-guard-skipped.md)
- [Two virtual machines on one host count as two machines](bugs/virtual-machines-on-one-host.md)
- [Votes and quorums counted processes, not machines](bugs/votes-counted-processes.md)
- [A `waits` borrowed the proof of a chain](bugs/wait-borrowed-a-chains-proof.md)
- [A pod that waited to start was given its address for the wait](bugs/waiting-pod-took-past-records.md)
- [An answer that only queues is taken to wait](bugs/waits-that-only-queue.md)
- [A watched instance was held when its agent returned to a new leader](bugs/watched-instance-held-on-its-return.md)
- [A rule that only watches missed a program's quiet port](bugs/watching-rule-missed-a-port.md)
- [`ripplemap web` stopped answering once its certificate had expired](bugs/web-outlived-its-certificate.md)
- [A blocked call was taken for a wait, though its timeout ended first](bugs/witness-trusted-a-sleep-that-a-timeout-ends.md)
- [The collectors that witnessed a version, and those that vouched for a takeover, could be in different sites](bugs/witnesses-of-two-sites-never-meet.md)
- [Some work on a span grew with the square of its rows](bugs/work-grows-faster-than-a-spans-rows.md)
- [An interpreter's options hid which script had a port](bugs/workload-read-from-arguments.md)
- [A unit and a container with one name were one service](bugs/workloads-merged-by-name.md)
- [Two lost collectors were never written off](bugs/write-off-never-comes.md)
- [A background write that ends on the answer's tick gives a false `depends`](bugs/write-that-ends-on-the-answers-tick.md)
- [Rules from a map of under a day need no acceptance](bugs/young-map-cuts-a-daily-client.md)
