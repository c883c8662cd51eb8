// One service between its callers and its callees.
import { hierarchy, tree } from "d3-hierarchy";
import { linkHorizontal } from "d3-shape";
import { Call, callTitle } from "./calls";
import { h, Point } from "./dom";
import { clip, known, number } from "./format";
import { link } from "./links";
import { Answers } from "./types";

const MOST_ON_A_SIDE = 9;
const ROW = 38;
const BOX = { width: 210, height: 28, letters: 26 };
const COLUMN = 440;

export function serviceBox(name: string, x: number, y: number, style: string, box = BOX): HTMLElement {
  return (
    <svg-a href={link("service", { name })} class={style}>
      <title>{name}</title>
      <rect x={x - box.width / 2} y={y - box.height / 2} width={box.width} height={box.height} rx="6" />
      <text x={x} y={y}>{clip(name, box.letters)}</text>
    </svg-a>
  );
}

/** `side` is -1 for callers and 1 for callees. */
function fan(edges: Call[], side: number): HTMLElement[] {
  const shown = edges.slice(0, MOST_ON_A_SIDE);
  const root = tree().nodeSize([ROW, COLUMN])(hierarchy({ children: shown }));
  return (root.children ?? []).map(({ x: y, y: depth }, i) => {
    const edge = shown[i];
    const near: Point = [(side * (BOX.width + 4)) / 2, (y / ROW) * 2.5];
    const far: Point = [side * (depth - (BOX.width + 4) / 2), y];
    const d = linkHorizontal()(side < 0 ? { source: far, target: near } : { source: near, target: far });
    return (
      <g>
        <svg-a href={link("why", { from: edge.from, to: edge.to })} class={`edge ${edge.standing}${edge.stale ? " stale" : ""}`}>
          {callTitle(edge.from, edge.to, edge.standing)}
          <path d={d} class="target" />
          <path d={d} marker-end={side > 0 && "url(#arrow)"} />
          <text x={far[0] - side * 34} y={y + (y > 0 ? 11 : -11)}>{edge.calls_per_s > 0 && known(edge.calls_per_s, "/s")}</text>
        </svg-a>
        {serviceBox(side < 0 ? edge.from : edge.to, side * depth, y, "node")}
      </g>
    );
  });
}

export function arrowhead(): HTMLElement {
  return (
    <marker id="arrow" viewBox="0 -5 10 10" refX="8" markerWidth="9" markerHeight="9" markerUnits="userSpaceOnUse" orient="auto">
      <path d="M0,-5L10,0L0,5" />
    </marker>
  );
}

/** Draws the first few of each list. */
export function neighbourhood(view: Answers["service"], callers: Call[], callees: Call[]): HTMLElement {
  const rows = Math.min(MOST_ON_A_SIDE, Math.max(1, callers.length, callees.length));
  const [width, height] = [2 * COLUMN + BOX.width + 4, (rows + 1) * ROW];
  const caption = (total: number, side: number, title: string) => (
    <text x={side * COLUMN} y={8 - height / 2} class="caption">
      {total === 0 ? `no known ${title}` : total > MOST_ON_A_SIDE ? `${MOST_ON_A_SIDE} of ${number(total)} ${title}` : title}
    </text>
  );
  return (
    <svg class="graph" viewBox={`${-width / 2} ${-height / 2} ${width} ${height}`} aria-label="Callers and callees">
      {arrowhead()}
      {caption(view.caller_count + view.seen_caller_count, -1, "callers")}
      {caption(view.callee_count + view.seen_callee_count, 1, "callees")}
      {fan(callers, -1)}
      {fan(callees, 1)}
      {serviceBox(view.service.name, 0, 0, "node focus")}
    </svg>
  );
}
