import { get } from "../api";
import { Fragment, h } from "../dom";
import { known, number, percent } from "../format";
import { pairCards } from "../pair_states";
import { card, csvButton, figures, gapTables, heading, MOST_ROWS, table } from "../parts";
import { Answers } from "../types";
import { Viewer } from "./view";

export function coverageFigures(coverage: Answers["coverage"]): HTMLElement {
  return figures(
    ["Services", number(coverage.services)],
    ["Seen calls", number(coverage.seen)],
    ["Proved calls", number(coverage.calls)],
    ["Waited for", number(coverage.waits)],
    ["Stale calls", number(coverage.stale)],
    ["Traffic proved", percent(coverage.explained_share)],
    ["Untested services", number(coverage.untested_count)],
  );
}

function obstaclesCard({ obstacles, provable_count }: Answers["coverage"]): HTMLElement {
  return card("Where more time won't help", `More time may prove ${number(provable_count)} others.`, table(obstacles, [
    ["Why", (row) => row.reason],
    ["Channels", (row) => number(row.count), "number"],
    ["Requests", (row) => known(row.requests_per_s, "/s"), "number"],
    ["Such as", (row) => row.example],
    ["What would settle it", (row) => row.remedy],
  ]));
}

export const coverageView: Viewer = async () => {
  const coverage = await get("coverage", { limit: MOST_ROWS });
  const { version } = coverage;
  const body = (
    <>
      {heading("Coverage", "What the map doesn't know", [coverage.notes[coverage.notes.length - 1], " ", csvButton("coverage", { version })])}
      {coverageFigures(coverage)}
      {pairCards(coverage)}
      {obstaclesCard(coverage)}
      {gapTables(coverage).map(([title, total, list]) => card(`${title} (${number(total)})`, null, list))}
    </>
  );
  return { title: "Coverage", version, body };
};
