// All of a small map's services, in layers from callers to callees.
import { curveBasis, line } from "d3-shape";
import { graphlib, layout } from "dagre";
import { callTitle, standingOf } from "./calls";
import { h, Point } from "./dom";
import { link } from "./links";
import { arrowhead, serviceBox } from "./neighbourhood";
import { Group, Link } from "./types";

const BOX = { width: 124, height: 28, letters: 15 };
const NARROWEST_VIEW = 860;

/** Each group is one service. */
export function serviceGraph(services: Group[], calls: Link[]): HTMLElement {
  const graph = new graphlib.Graph().setGraph({ rankdir: "LR", nodesep: 12, ranksep: 56, marginx: 4, marginy: 12 });
  services.forEach((_, i) => graph.setNode(String(i), { ...BOX }));
  for (const { from, to } of calls) graph.setEdge(String(from), String(to), {});
  layout(graph);
  const places = services.map((_, i) => graph.node(String(i)));

  const edges = calls.map((call) => {
    const [from, to] = [services[call.from].name, services[call.to].name];
    const [start, end] = [places[call.from], places[call.to]];
    const side = (Math.sign(end.x - start.x) * BOX.width) / 2;
    const bends = graph.edge(String(call.from), String(call.to)).points.slice(1, -1).map(({ x, y }): Point => [x, y]);
    const d = line().curve(curveBasis)([[start.x + side, start.y], ...bends, [end.x - side, end.y]]);
    return (
      <svg-a href={link("why", { from, to })} class={`edge ${standingOf(call)}`}>
        {callTitle(from, to, standingOf(call))}
        <path d={d} class="target" />
        <path d={d} marker-end="url(#arrow)" />
      </svg-a>
    );
  });
  const { width = 0, height = 0 } = services.length > 0 ? graph.graph() : BOX;
  const view = Math.max(width, NARROWEST_VIEW);
  return (
    <svg class="graph" viewBox={`${(width - view) / 2} 0 ${view} ${height}`} aria-label="Services">
      {arrowhead()}
      {edges}
      {services.map(({ name }, i) => serviceBox(name, places[i].x, places[i].y, "node", BOX))}
    </svg>
  );
}
