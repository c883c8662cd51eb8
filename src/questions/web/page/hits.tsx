// The rows of a blast radius, or of its reverse.
import { Child, h } from "./dom";
import { number } from "./format";
import { GAIN_MEANING } from "./gain";
import { link } from "./links";
import { badge, Column, meter } from "./parts";
import { Counts, Hit } from "./types";

const NO_DELAY = "no delay passed";

export const basisOf = (hit: Hit) => (hit.no_delay_passed ? NO_DELAY : hit.basis);
export const basisStyle = (basis: string) => `tie ${basis.replace(/ /g, "-")}`;
export const rowCount = (counts: Counts) => counts.measured_count + counts.inferred_count + counts.possible_count;
/** The last step of a path may be a server that is no service. Its address then names it in questions. */
export const addressIn = (step: string) => /^([\da-f]*[.:][\da-f.:]*) port \d+$/.exec(step)?.[1];

/** Each arrow opens its edge's evidence. */
export function pathLinks(path: string[]): Child {
  const arrow = (from: string, to: string) =>
    (addressIn(to) ? " → " : <a class="arrow" href={link("why", { from, to })} title="Open the evidence">→</a>);
  return path.map((name, i) => [i > 0 && arrow(path[i - 1], name), <bdi>{name}</bdi>]);
}

export function basisLegend(counts: Counts): Child {
  const line = (basis: string, total: number, meaning: string) => total > 0 && (
    <p class="more legend">
      <svg class={basisStyle(basis)} viewBox="0 0 32 8"><path d="M0,4H32" stroke-width="3" /></svg>
      {badge(basis)} {number(total)}: {meaning}
    </p>
  );
  return [
    line("measured", counts.measured_count, "a test showed the wait."),
    line("inferred", counts.inferred_count, "other evidence implies it."),
    line("possible", counts.possible_count - counts.no_delay_count, "calls lead there."),
    line(NO_DELAY, counts.no_delay_count, "it answers without waiting, though a long outage can fill a queue."),
    rowCount(counts) > 0 && <p class="more">{GAIN_MEANING} A thicker line has a higher gain, and ~ marks an estimate.</p>,
  ];
}

export function hitColumns(...more: Column<Hit>[]): Column<Hit>[] {
  return [
    ["Basis", (hit) => <span class="badge" data-tone={basisOf(hit)} title={`The weakest step: ${hit.dependence}`}>{hit.words.basis}</span>],
    ["Requests/s", (hit) => hit.words.requests_per_s, "number"],
    ["Share", (hit) => meter(hit.estimated_share ?? hit.share_range.low, hit.words.share)],
    ["Gain", (hit) => hit.words.gain, "number"],
    ...more,
    ["Path", (hit) => [pathLinks(hit.path), hit.path_has_gaps && badge("unmapped steps")]],
  ];
}
