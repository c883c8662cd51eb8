import { get } from "../api";
import { Fragment, h } from "../dom";
import { number, percent } from "../format";
import { card, csvButton, figures, gapTables, heading, MOST_ROWS } from "../parts";
import { Answers } from "../types";
import { Viewer } from "./view";

export function coverageFigures(coverage: Answers["coverage"]): HTMLElement {
  return figures(
    ["Services", number(coverage.services)],
    ["Proved calls", number(coverage.calls)],
    ["Stale calls", number(coverage.stale)],
    ["Traffic explained", percent(coverage.explained_share)],
    ["Unresolved ripples", number(coverage.unresolved_count)],
    ["Untested services", number(coverage.untested_count)],
  );
}

export const coverageView: Viewer = async () => {
  const coverage = await get("coverage", { limit: MOST_ROWS });
  const { version } = coverage;
  const body = (
    <>
      {heading("Coverage", "What the map doesn't know", [coverage.notes[coverage.notes.length - 1], " ", csvButton("coverage", { version })])}
      {coverageFigures(coverage)}
      {gapTables(coverage).map(([title, total, list]) => card(`${title} (${number(total)})`, null, list))}
    </>
  );
  return { title: "Coverage", version, body };
};
