// The parts of the API's answers that the page reads. proto/answers.proto defines them.
import type { Causes } from "./views/cause";
import type { Move } from "./views/move";

export interface Interval { low: number; high?: number }
export interface Gain { gain?: number; gain_low?: number; gain_high?: number }
export interface Edge extends Gain {
  from: string; to: string; kind: string; experiment: string; statistic: number; threshold: number;
  calls_per_request: number; lag_ms: number; first_confirmed?: string; last_confirmed?: string; stale: boolean;
  calls_per_s: number; waits?: { experiment: string; statistic: number; threshold: number; last_confirmed?: string };
  why_no_gain_high?: string;
}
export interface SeenCall { from: string; to: string; calls_per_s: number }
export interface Declaration { from: string; to: string; optional: boolean; note: string; contradiction: string }
export interface Gaps {
  notes: string[]; summary?: string; warnings?: string[]; untested_count: number; unresolved_count: number; unexplained_count: number;
  untested: { service: string; reason: string; remedy: string }[];
  unresolved: { from: string; to: string; reason: string; suspects: string[]; remedy: string }[];
  unexplained: {
    host: string; client_address: string; to: string; server_address: string; port: number; transport: string;
    connections_per_s: number; open_connections: number; candidates: string[]; remedy: string;
    from?: string; owner: string; requests_per_s: number;
  }[];
}
export interface Hit extends Gain {
  service: string; basis: string; path: string[]; path_has_gaps: boolean; share?: number; requests_per_s?: number;
  stale: boolean; dependence: string; calls_per_s: number; no_delay_passed: boolean; entry_point: boolean;
  estimated_share?: number; estimated_per_s?: number; estimated_gain?: number; slower_ms?: number;
  share_range: Interval; gain_range: Interval;
  words: { basis: string; requests_per_s: string; share: string; gain: string; slower: string };
}
export interface Counts { measured_count: number; inferred_count: number; possible_count: number; no_delay_count: number }
export interface Test {
  from: string; to: string; experiment: string; kind: string; outcome: string; statistic: number; threshold: number; hosts: string[];
  parts: { name: string; statistic: number; threshold: number }[];
  timing?: { lag_ms: number[]; marked: number[]; sham: number[] };
  slot_times?: { excess_ms: number[]; marked: number[]; unmarked: number[] };
  progress: { at: string; statistic: number }[];
}
export interface Group { name: string; services: string[]; internal_edges: number; entry_point_count: number }
export interface Link {
  from: number; to: number; edges: number; waits: number; seen: number; declared: number; optional: number; calls_per_s: number;
}
export interface Rank {
  name: string; hit_count: number; waiting_count: number; entry_point_count: number; single_point: string; entry_point: boolean;
  requests_per_s?: number; caller_count: number; callee_count: number; group: string; down_count: number; down: string[];
  words: { users_per_s: string; runs_on: string };
}
export interface Figures {
  requests_per_s?: number; refusals_per_s?: number; p50_ms?: number; p99_ms?: number;
  unanswered_per_s?: number; waiting?: number; oldest_s?: number;
}
interface Breach { from: string; to: string; basis: string; path: string[] }
interface Answer { version: number; unknowns: Gaps }

export interface PairState { from: string; to: string; state: string; summary: string; remedy: string; path: string[]; asked: boolean }

export interface Answers {
  session: { role: string; live: boolean };
  search: { matches: { type: string; name: string }[] };
  versions: { versions: { version: number; published?: string; edges: number }[] };
  service: Answer & {
    service: { name: string; hosts: string[]; labels: Record<string, string> };
    requests_per_s: number; callers: Edge[]; callees: Edge[]; order: Edge[];
    caller_count: number; callee_count: number; order_count: number; ports: number[];
    dependents: Edge[]; dependencies: Edge[]; declared: Declaration[]; declared_count: number;
    seen_callers: SeenCall[]; seen_callees: SeenCall[]; seen_caller_count: number; seen_callee_count: number;
  };
  "blast-radius": Answer & Counts & {
    scope: string; name: string; names: string[]; site: string; slow_ms?: number; summary: string[];
    failed: { service: string; share: number; entry_point: boolean }[]; down_count: number; failed_count: number;
    other_clients: { client: string; owner: string }[]; other_client_count: number;
    affected: Hit[]; suspects: string[]; suspect_count: number; optional_calls: Declaration[]; optional_call_count: number;
    by: string; groupings: string[]; groups: (Counts & { name: string; down_count: number; requests_per_s: number; requests_range: Interval; possible_per_s: number; possible_range: Interval })[];
    group_count: number;
  };
  dependencies: Answer & Counts & {
    service: string; dependencies: Hit[]; outside: Hit[]; outside_count: number; latency_ms?: number;
    times: { service: string; calls_per_request: number; call_ms: number; ms_per_request: number }[];
  };
  outside: Answer & {
    groups: {
      name: string; named_by: string; calls_per_s: number; servers: string[]; dns_names: string[]; callers: string[];
      other_clients: string[]; calls_range: Interval;
    }[];
    group_count: number;
  };
  why: Answer & {
    from: string; to: string; verdict: string; state?: PairState; edges: Edge[]; path: string[]; tests: Test[];
    explanations: Record<string, string>;
    history: { at?: string; kind: string; outcome: string; experiment: string; statistic: number; threshold: number }[];
  };
  overview: Answer & {
    by: string; groupings: string[]; groups: Group[]; links: Link[];
    opened?: { name: string; nodes: Group[]; links: Link[] };
  };
  critical: Answer & {
    summary: string[]; sort: string; by: string; services: Rank[]; service_count: number; hosts: Rank[]; host_count: number;
    sites: Rank[]; site_count: number; entry_points: Rank[]; entry_point_count: number;
  };
  diff: {
    from_version: number; to_version: number; change_count: number; services_added: string[];
    services_removed: string[]; counts: Record<string, number>; unknowns: Gaps; summary: string[];
    changes: { change: string; from: string; to: string; kind: string; experiment: string; detail: string }[];
  };
  cause: Causes;
  move: Move;
  health: { edges: { from: string; to: string; change: string; now?: Figures; day?: Figures }[]; edge_count: number; notes: string[] };
  check: {
    version: number; notes: string[];
    rules: {
      name: string; verdict: string; problem: string; breach_count: number; doubt_count: number; breaches: Breach[]; doubts: Breach[];
      gaps: string[];
    }[];
  };
  coverage: Gaps & {
    version: number; services: number; calls: number; waits: number; seen: number; stale: number;
    explained_share?: number; provable_count: number;
    pair_counts: Record<string, number>; open_pairs: PairState[];
    pair_obstacles: { name: string; reason: string; remedy: string; count: number; example: string }[];
    obstacles: { reason: string; remedy: string; count: number; requests_per_s: number; example: string }[];
  };
  perimeter: Answer & {
    internal_edges: number; edges_in: number; edges_out: number; unproven_count: number; blocked_count: number;
    seen_inside: number; seen_in: number; seen_out: number; undecided_count: number; hosts: string[]; suggested_name: string;
    trial?: { noted: { host: string; client: string; client_address: string; service: string; server_address: string; port: number; packets: string; line: string }[] };
    services: string[]; neighbours: string[]; warnings: string[]; crossing: { direction: string; edge: Edge }[];
    unproven: {
      direction: string; client: string; caller: string; server: string; cause: string; blocked: boolean; unguarded: boolean;
      undecided: boolean; line: string;
    }[];
  };
  "suggested-perimeters": Answer & {
    suggestions: {
      label: string; around: string; services: string[]; internal_edges: number; edges_in: number; edges_out: number;
      unexplained: number;
    }[];
  };
  status: {
    policy?: { paused: boolean }; settings_revision?: string; overruns: number; problems: { subject: string; reason: string }[];
  };
  experiments: {
    experiments: {
      service: string; open_questions: number; requests_per_s: number; holds_per_s: number; budget_ppm: number;
      state: string; reason: string;
    }[];
  };
}
