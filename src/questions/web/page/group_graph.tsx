// Groups of services as a force-directed graph.
import { forceCollide, forceLink, forceManyBody, forceSimulation, forceX, forceY } from "d3-force";
import { event, select } from "d3-selection";
import { zoom, zoomTransform } from "d3-zoom";
import { standingOf } from "./calls";
import { h } from "./dom";
import { clip, count, number } from "./format";
import { relink } from "./links";
import { arrowhead } from "./neighbourhood";
import { Group, Link } from "./types";

const MOST_GROUPS = 30;
const LINKS_A_GROUP = 2;
const TICKS = 300;
const VIEW = { width: 860, height: 520, margin: 56 };

interface Bubble {
  group: Group;
  radius: number;
  x: number;
  y: number;
}
type Bond = { source: Bubble; target: Bubble; link: Link };

export const groupName = (group: Group) => group.name || "(none)";

/** Spreads the bubbles over the view. */
function layOut(bubbles: Bubble[], bonds: Bond[]): void {
  const spacing = Math.sqrt((VIEW.width * VIEW.height) / bubbles.length) * 0.42;
  forceSimulation(bubbles)
    .force("link", forceLink(bonds).distance(2 * spacing))
    .force("charge", forceManyBody().strength(-3 * spacing))
    .force("collide", forceCollide(spacing).iterations(3))
    .force("x", forceX().strength(0.06))
    .force("y", forceY().strength(0.22))
    .stop()
    .tick(TICKS);
  for (const [axis, size] of [["x", VIEW.width], ["y", VIEW.height]] as const) {
    const places = bubbles.map((bubble) => bubble[axis]);
    const [low, high] = [Math.min(...places), Math.max(...places)];
    const scale = Math.min(1.5, (size - 2 * VIEW.margin) / (high - low));
    for (const bubble of bubbles) bubble[axis] = size / 2 + (bubble[axis] - (low + high) / 2) * scale;
  }
}

/** An arc from rim to rim, so that the two directions of a pair stay apart. */
function arc({ source, target }: Bond): string {
  const length = Math.hypot(target.x - source.x, target.y - source.y);
  const rim = (from: Bubble, to: Bubble) => {
    const part = (from.radius + 3) / length;
    return `${from.x + (to.x - from.x) * part},${from.y + (to.y - from.y) * part}`;
  };
  return `M${rim(source, target)}A${2 * length},${2 * length} 0 0 1 ${rim(target, source)}`;
}

function drawBubble({ group, radius, x, y }: Bubble, chosen?: Group): HTMLElement {
  return (
    <svg-a href={relink({ group: group === chosen ? null : group.name })} class={group === chosen ? "node focus" : "node"}>
      <title>{groupName(group)}: {count(group.services.length, "service")}</title>
      <circle cx={x} cy={y} r={radius} />
      <text x={x} y={y}>{number(group.services.length)}</text>
      <text x={x} y={y + radius + 11} class="label">{clip(groupName(group), 16)}</text>
    </svg-a>
  );
}

/** Draws the largest groups and each one's strongest links, or all the links of the chosen group. */
export function groupGraph(groups: Group[], links: Link[], chosen?: Group): HTMLElement[] {
  const largest = [...groups].sort((a, b) => b.services.length - a.services.length).filter((group, i) => i < MOST_GROUPS || group === chosen);
  const bubbles = new Map(largest.map((group) => {
    const growth = largest.length > 20 ? 11 : 24;
    const radius = 11 + growth * Math.sqrt(group.services.length / largest[0].services.length);
    return [group, { group, radius } as Bubble];
  }));
  const bonds = links
    .map((link) => ({ source: bubbles.get(groups[link.from]), target: bubbles.get(groups[link.to]), link }))
    .filter((bond): bond is Bond => Boolean(bond.source && bond.target));
  const strongest = [...bubbles.values()].flatMap((bubble) => bonds.filter((bond) => bond.source === bubble).slice(0, LINKS_A_GROUP));
  layOut([...bubbles.values()], strongest);

  const drawn = chosen ? bonds.filter((bond) => [bond.source.group, bond.target.group].includes(chosen)) : strongest;
  const scene = (
    <g>
      {drawn.map((bond) => (
        <g class={`edge faint ${standingOf(bond.link)}`}>
          <title>
            {groupName(bond.source.group)} → {groupName(bond.target.group)}: {count(bond.link.edges, "proved call")},
            of which {number(bond.link.waits)} waited for, and {number(bond.link.seen)} more seen
          </title>
          <path d={arc(bond)} marker-end="url(#arrow)" />
        </g>
      ))}
      {[...bubbles.values()].map((bubble) => drawBubble(bubble, chosen))}
    </g>
  );
  const svg = <svg class="graph" viewBox={`0 0 ${VIEW.width} ${VIEW.height}`} aria-label="Groups">{arrowhead()}{scene}</svg>;
  const unlessScrolling = () => !(event instanceof WheelEvent) || event.ctrlKey;
  const pan = zoom<HTMLElement, unknown>().scaleExtent([1, 6]).filter(unlessScrolling);
  select(svg).call(pan.on("zoom", () => scene.setAttribute("transform", zoomTransform(svg).toString())));
  const legend = groups.length > bubbles.size || links.length > drawn.length
    ? `The ${bubbles.size} largest of ${count(groups.length, "group")}, and ${chosen ? "all of this one's" : "each one's strongest"} links.`
    : "";
  return [svg, <p class="more">{legend} Click a circle to open it. Ctrl and the wheel zoom.</p>];
}
