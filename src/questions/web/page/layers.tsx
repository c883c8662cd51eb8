// A picture of services in layers, from callers to callees.
import { curveBasis, line } from "d3-shape";
import { graphlib, layout } from "dagre";
import { h, Point } from "./dom";
import { arrowhead } from "./neighbourhood";

const NARROWEST_VIEW = 1000;
const MARGIN = 4;

export interface Box { width: number; height: number; letters: number }
export interface Vertex { name: string; draw: (x: number, y: number) => HTMLElement }
/** `draw` gets the line as an SVG path. */
export interface Arrow { from: string; to: string; draw: (d: string) => HTMLElement }

export function layers(label: string, box: Box, vertices: Vertex[], arrows: Arrow[]): HTMLElement {
  const graph = new graphlib.Graph().setGraph({ rankdir: "LR", nodesep: 12, ranksep: 56, marginx: 4, marginy: 12 });
  // Dagre keeps its keys in plain objects, where some names are taken.
  const keys = new Map(vertices.map(({ name }, i) => [name, String(i)]));
  for (const key of keys.values()) graph.setNode(key, { ...box });
  for (const { from, to } of arrows) graph.setEdge(keys.get(from)!, keys.get(to)!, {});
  layout(graph);

  const { width = 0, height = 0 } = vertices.length > 0 ? graph.graph() : box;
  // Dagre's size leaves out the lines that pass round the outermost boxes.
  let [top, bottom] = [0, height];
  const lines = arrows.map((arrow) => {
    const [from, to] = [keys.get(arrow.from)!, keys.get(arrow.to)!];
    const [start, end] = [graph.node(from), graph.node(to)];
    const side = (Math.sign(end.x - start.x) * box.width) / 2;
    const bends = graph.edge(from, to).points.slice(1, -1).map(({ x, y }): Point => [x, y]);
    for (const [, y] of bends) [top, bottom] = [Math.min(top, y - MARGIN), Math.max(bottom, y + MARGIN)];
    return arrow.draw(line().curve(curveBasis)([[start.x + side, start.y], ...bends, [end.x - side, end.y]])!);
  });
  const view = Math.max(width, NARROWEST_VIEW);
  return (
    <svg class="graph" viewBox={`${(width - view) / 2} ${top} ${view} ${bottom - top}`} aria-label={label}>
      {arrowhead()}
      <marker id="ring" viewBox="-6 -6 12 12" refX="-5" markerWidth="12" markerHeight="12" markerUnits="userSpaceOnUse" orient="auto"><circle r="4.5" /></marker>
      {lines}
      {vertices.map(({ draw }, i) => draw(graph.node(String(i)).x, graph.node(String(i)).y))}
    </svg>
  );
}
