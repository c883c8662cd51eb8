// Services or groups of them, with the calls between them. A thicker line carries more calls a second.
import { callLegend, standingOf } from "./calls";
import { Child, h } from "./dom";
import { clip, count, known, number } from "./format";
import { Arrow, layers, Vertex } from "./layers";
import { link, relink } from "./links";
import { Group, Link } from "./types";

const MOST_GROUPS = 24;
/** Beyond this many lines, a node keeps only its busiest in and out. */
const MOST_LINES = 60;
const SERVICE_BOX = { width: 124, height: 28, letters: 15 };
const GROUP_BOX = { width: 140, height: 40, letters: 18 };

export const groupName = (name: string) => name || "(none)";

function vertex({ name, services, entry_point_count }: Group, key: string, isService: boolean, marked: boolean, box: typeof GROUP_BOX): Vertex {
  const detail = !isService && services.length > 0 && count(services.length, "service");
  const entry = entry_point_count > 0 && (isService ? "an entry point" : count(entry_point_count, "entry point"));
  // Pointing at a box picks out its lines.
  const light = ({ type, target }: Event) =>
    (target as SVGElement).ownerSVGElement!.querySelectorAll(`[data-ends~="${key}"]`).forEach((line) => line.classList.toggle("lit", type === "mouseenter"));
  const draw = (x: number, y: number) => (
    <svg-a onmouseenter={light} onmouseleave={light} href={isService ? link("service", { name }) : relink({ group: name })} class={`node${isService ? "" : " group"}${marked ? " entry" : ""}`}>
      <title>{[groupName(name), detail, entry].filter(Boolean).join(", ")}</title>
      <rect x={x - box.width / 2} y={y - box.height / 2} width={box.width} height={box.height} rx={isService ? 6 : 14} />
      <text x={x} y={detail ? y - 8 : y}>{clip(groupName(name), box.letters)}</text>
      {detail && <text x={x} y={y + 9} class="detail">{detail}</text>}
    </svg-a>
  );
  return { name: key, draw };
}

/** Calls between single services come before the rest. */
function busiest(links: Link[], serviceCount: number): Link[] {
  if (links.length <= (serviceCount > 0 ? MOST_LINES : MOST_GROUPS)) return links;
  const isInner = ({ from, to }: Link) => Number(Math.max(from, to) < serviceCount);
  const sorted = [...links].sort((a, b) => isInner(b) - isInner(a) || b.calls_per_s - a.calls_per_s);
  const isFirst = (call: Link, end: "from" | "to") => sorted.find((other) => other[end] === call[end]) === call;
  return sorted.filter((call, i) => (isInner(call) && i < MOST_LINES / 3) || isFirst(call, "from") || isFirst(call, "to"));
}

const isOptional = ({ edges, seen, declared, optional }: Link) => optional === edges + seen + declared;

function describe({ edges, waits, seen, declared, optional, calls_per_s }: Link): string {
  const parts = Object.entries({ proved: edges, "waited for": waits, seen, declared, optional });
  const counts = parts.filter(([, n]) => n > 0).map(([what, n]) => (edges + seen + declared > 1 ? `${number(n)} ${what}` : what));
  return [...counts, ...(calls_per_s > 0 ? [known(calls_per_s, " calls a second")] : [])].join(", ");
}

/** The first `serviceCount` nodes are single services, and the rest are groups. */
export function callGraph(label: string, nodes: Group[], links: Link[], serviceCount: number): Child {
  const groups = [...nodes.keys()].slice(serviceCount).sort((a, b) => nodes[b].services.length - nodes[a].services.length);
  const linked = new Set(links.flatMap(({ from, to }) => [from, to]));
  const shown = groups.filter((group) => linked.size === 0 || linked.has(group)).slice(0, MOST_GROUPS);
  const left = new Set(groups.filter((group) => !shown.includes(group)));
  const lines = busiest(links.filter(({ from, to }) => !left.has(from) && !left.has(to)), serviceCount);
  const box = serviceCount > 0 ? SERVICE_BOX : GROUP_BOX;
  const most = Math.max(1e-9, ...lines.map((call) => call.calls_per_s));
  const arrows = lines.map((call): Arrow => {
    const [from, to] = [nodes[call.from].name, nodes[call.to].name];
    const draw = (d: string) => (
      <svg-a href={Math.max(call.from, call.to) < serviceCount && link("why", { from, to })} class={`edge weighed ${standingOf(call)}`}
        data-ends={`${call.from} ${call.to}`}>
        <title>{groupName(from)} → {groupName(to)}: {describe(call)}</title>
        <path d={d} class="target" />
        <path d={d} stroke-width={1 + 3 * Math.sqrt(call.calls_per_s / most)} marker-end="url(#arrow)" marker-start={isOptional(call) && "url(#ring)"} />
      </svg-a>
    );
    return { from: String(call.from), to: String(call.to), draw };
  });
  // Where nearly every box has an entry point, a mark would say nothing.
  const telling = nodes.filter((node) => node.entry_point_count > 0).length <= 0.75 * nodes.length;
  const isEntry = (node: Group) => telling && node.entry_point_count > 0;
  const vertices = nodes.flatMap((node, i) => (left.has(i) ? [] : [vertex(node, String(i), i < serviceCount, isEntry(node), box)]));
  const notes = [
    "Calls run from left to right, and a thicker line carries more of them.",
    nodes.some(isEntry) && "Orange marks the entry points.",
    lines.some(isOptional) && "A ring marks calls that are declared optional.",
    left.size > 0 && `${number(left.size)} of the groups are left out, since they are small or call no other.`,
    lines.length < links.length && "Only the busiest lines are drawn.",
    nodes.length > serviceCount && "Click a group to open it.",
  ];
  return [callLegend(lines.map(standingOf)), layers(label, box, vertices, arrows), <p class="more">{notes.filter(Boolean).join(" ")}</p>];
}
