// The parts of the API's answers that the page reads. proto/answers.proto defines them.

export interface Edge {
  from: string; to: string; kind: string; experiment: string; statistic: number; threshold: number;
  calls_per_request: number; lag_ms: number; first_confirmed?: string; last_confirmed?: string; stale: boolean;
}
export interface Gaps {
  notes: string[]; untested_count: number; unresolved_count: number; unexplained_count: number;
  untested: { service: string; reason: string; remedy: string }[];
  unresolved: { from: string; to: string; reason: string; suspects: string[]; remedy: string }[];
  unexplained: {
    host: string; client_address: string; to: string; server_address: string; port: number; transport: string;
    connections_per_s: number; open_connections: number; candidates: string[]; remedy: string;
  }[];
}
export interface Hit {
  service: string; basis: string; path: string[]; path_has_gaps: boolean; share?: number; requests_per_s?: number;
  stale: boolean;
}
export interface Test {
  experiment: string; kind: string; outcome: string; statistic: number; threshold: number; hosts: string[];
  parts: { name: string; statistic: number; threshold: number }[];
  timing?: { lag_ms: number[]; marked: number[]; sham: number[] };
  progress: { at: string; statistic: number }[];
}
export interface Group { name: string; services: string[]; internal_edges: number }
export interface Link { from: number; to: number; edges: number }
interface Answer { version: number; unknowns: Gaps }

export interface Answers {
  session: { role: string; live: boolean };
  search: { matches: { type: string; name: string }[] };
  versions: { versions: { version: number; published?: string; edges: number }[] };
  service: Answer & {
    service: { name: string; port: number; hosts: string[]; labels: Record<string, string> };
    requests_per_s: number; callers: Edge[]; callees: Edge[]; order: Edge[];
    caller_count: number; callee_count: number; order_count: number;
  };
  "blast-radius": Answer & {
    scope: string; name: string; failed: { service: string; share: number }[]; measured_count: number;
    possible_count: number; affected: Hit[]; waiting: Edge[]; suspects: string[]; suspect_count: number;
  };
  why: Answer & {
    from: string; to: string; verdict: string; edges: Edge[]; path: string[]; tests: Test[];
    history: { at?: string; kind: string; outcome: string; experiment: string; statistic: number; threshold: number }[];
  };
  overview: Answer & {
    by: string; groupings: string[]; groups: Group[]; links: Link[];
    hubs: { service: string; callers: number; requests_per_s: number }[];
  };
  diff: {
    from_version: number; to_version: number; change_count: number; services_added: string[];
    services_removed: string[]; unknowns: Gaps;
    changes: { change: string; from: string; to: string; kind: string; experiment: string; detail: string }[];
  };
  coverage: Gaps & { version: number; services: number; calls: number; stale: number; explained_share?: number };
  perimeter: Answer & {
    internal_edges: number; edges_in: number; edges_out: number; unproven_count: number;
    services: string[]; neighbours: string[]; crossing: { direction: string; edge: Edge }[];
    unproven: { direction: string; client: string; server: string; cause: string; blocked: boolean }[];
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
