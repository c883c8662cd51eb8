# Example rules for a scrape job named "ripplemap". docs/runbook.md says what to do about each.
groups:
  - name: ripplemap
    rules:
      - alert: RipplemapHoldOverLimit
        expr: increase(ripplemap_agent_overruns_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} held a request for over 5 ms"}
      - alert: RipplemapNodeDown
        expr: up{job="ripplemap"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: RipplemapNodeProblem
        expr: ripplemap_problem == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a problem with {{ $labels.part }}; its /healthz says which"}
      - alert: RipplemapNoLeader
        # Where no job scrapes the controllers' own metrics, their absence says nothing.
        expr: >
          absent(ripplemap_controller_leading == 1)
          and on () count(up{job="ripplemap"} or last_over_time(ripplemap_controller_leading[7d]))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No controller leads, so experiments and publishing have stopped"}
      - alert: RipplemapMapStale
        expr: changes(max(ripplemap_map_version)[26h:5m]) == 0 and max(ripplemap_map_version offset 26h)
        labels: {severity: critical}
        annotations: {summary: "No version of the map has been published for over a day"}
      - alert: RipplemapCollectorRefusing
        expr: increase(ripplemap_collector_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is refusing records"}
      - alert: RipplemapRecordsDropped
        expr: increase(ripplemap_agent_dropped_records_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The agent at {{ $labels.instance }} keeps dropping records"}
      - alert: RipplemapDetectorBehind
        expr: ripplemap_detector_lag_seconds > 180
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over 3 minutes behind"}
      - alert: RipplemapDetectorShortOfCpu
        expr: ripplemap_detector_shed_ratio > 0.5
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} leaves out over half of its tests, so proofs are slow"}
      - alert: RipplemapExportsIncomplete
        expr: >
          sum by (instance) (rate(ripplemap_export_spans_total{complete="no"}[30m]))
          / sum by (instance) (rate(ripplemap_export_spans_total[30m])) > 0.2
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Over a fifth of the exported spans at {{ $labels.instance }} can't be tested"}
  # These need the scrape job of edges.yaml.
  - name: ripplemap-rules
    rules:
      - alert: RipplemapCauseFound
        # A service whose calls have only stopped may be a job that has ended.
        expr: max by (service) (ripplemap_cause{change!="stopped"})
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Calls fail or are slow because of {{ $labels.service }}. `ripplemap cause` has the evidence"}
      - alert: RipplemapRuleBroken
        expr: max by (rule) (ripplemap_rule_breaches) > 0
        labels: {severity: warning}
        annotations: {summary: "The rule {{ $labels.rule }} is broken. `ripplemap check` says by whom"}
      - alert: RipplemapRuleUnchecked
        expr: max by (rule) (ripplemap_rule_unchecked) > 0 or max(up{job="ripplemap-edges"}) == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A rule is not being checked. Run `ripplemap check`, and look at the scrape job"}
