// The ways in which a call is known, and how each is drawn.
import { h } from "./dom";
import { Edge, Link, SeenCall } from "./types";

export type Standing = "waits" | "calls" | "drives" | "seen" | "declared";
export type Call = SeenCall & Partial<Edge> & { standing: Standing };

const MEANINGS: Record<Standing, string> = {
  waits: "proved, and waited for",
  calls: "proved, not shown to wait",
  drives: "moves its host's calls",
  seen: "seen, not yet proved",
  declared: "only declared",
};

/** The busiest first. */
export function allCalls(proved: Edge[], seen: SeenCall[], depends: Edge[]): Call[] {
  const waits = (call: Edge) => call.waits ?? depends.some(({ from, to }) => from === call.from && to === call.to);
  const calls: Call[] = [
    ...proved.map((edge): Call => ({ ...edge, standing: edge.kind === "drives" ? "drives" : waits(edge) ? "waits" : "calls" })),
    ...seen.map((call): Call => ({ ...call, standing: "seen" })),
  ];
  return calls.sort((a, b) => b.calls_per_s - a.calls_per_s);
}

/** The most that is known of any of its calls. */
export const standingOf = (link: Link): Standing => (link.waits > 0 ? "waits" : link.edges > 0 ? "calls" : link.seen > 0 ? "seen" : "declared");

export function callTitle(from: string, to: string, standing: Standing): HTMLElement {
  return <title>{from} → {to}: {MEANINGS[standing]}. Open the evidence.</title>;
}

/** Has a key for each of the ways that the picture uses. */
export function callLegend(used: Standing[]): HTMLElement {
  const keys = Object.entries(MEANINGS).filter(([standing]) => used.includes(standing as Standing)).map(([standing, meaning]) => (
    <span><svg class={`edge ${standing}`} viewBox="0 0 32 8"><path d="M0,4H32" /></svg>{meaning}</span>
  ));
  return <p class="more legend">{keys}</p>;
}
