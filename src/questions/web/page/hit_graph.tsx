// A blast radius, or its reverse, as a picture. The line at each service shows its gain and its basis.
import { Child, h } from "./dom";
import { clip } from "./format";
import { addressIn, basisOf, basisStyle } from "./hits";
import { Arrow, layers, Vertex } from "./layers";
import { link } from "./links";
import { Hit } from "./types";

const BOX = { width: 140, height: 40, letters: 18 };
const MOST_DRAWN = 22;
const THICKEST_GAIN = 4;

const thickness = (hit?: Hit) => (!hit || hit.no_delay_passed ? 1 : 1 + 5 * Math.sqrt(Math.min(hit.estimated_gain ?? hit.gain_range.low, THICKEST_GAIN)));

function vertex(name: string, hit: Hit | undefined, focus: boolean): Vertex {
  const address = addressIn(name);
  const title = hit?.service ?? name;
  const detail = hit && (hit.no_delay_passed ? basisOf(hit) : (hit.words.slower || `gain ${hit.words.gain}`).replace(/(,| \().*/, ""));
  const draw = (x: number, y: number) => (
    <svg-a href={address ? link("blast-radius", { name: hit?.service ?? address }) : link("service", { name })} class={focus ? "node focus" : "node"}>
      <title>{title}</title>
      <rect x={x - BOX.width / 2} y={y - BOX.height / 2} width={BOX.width} height={BOX.height} rx="6" />
      <text x={x} y={detail ? y - 8 : y}>{clip(title, BOX.letters)}</text>
      {detail && <text x={x} y={y + 9} class="detail">{detail}</text>}
    </svg-a>
  );
  return { name, draw };
}

function arrow(from: string, to: string, hit?: Hit): Arrow {
  const ends = hit?.basis === "measured" ? { from: hit.path[0], to: hit.path[hit.path.length - 1] } : { from, to };
  const draw = (d: string) => (
    <svg-a href={!addressIn(to) && link("why", ends)} class={basisStyle(hit ? basisOf(hit) : "possible")}>
      <title>{hit ? `${hit.service}: ${basisOf(hit)}, gain ${hit.words.gain}` : `${from} → ${to}`}</title>
      <path d={d} class="target" />
      <path d={d} stroke-width={thickness(hit)} />
    </svg-a>
  );
  return { from, to, draw };
}

/** Draws the first rows, with their paths. These end at their services if `reverse`, and else begin there. */
export function hitGraph(label: string, hits: Hit[], reverse = false): Child {
  const outward = (hit: Hit) => (reverse ? [...hit.path].reverse() : hit.path);
  const rows = new Map(hits.map((hit) => [outward(hit)[0], hit]));
  const [drawn, origins] = [new Set<string>(), new Set<string>()];
  const arrows = new Map<string, Arrow>();
  for (const path of hits.map(outward)) {
    if (drawn.size >= MOST_DRAWN) break;
    path.forEach((name) => drawn.add(name));
    origins.add(path[path.length - 1]);
    path.slice(1).forEach((next, i) => {
      const row = rows.get(path[i]);
      const [from, to] = reverse ? [next, path[i]] : [path[i], next];
      arrows.set(JSON.stringify([from, to]), arrow(from, to, row && outward(row)[1] === next ? row : undefined));
    });
  }
  const vertices = [...drawn].map((name) => vertex(name, rows.get(name), origins.has(name)));
  return hits.length > 0 && [
    layers(label, BOX, vertices, [...arrows.values()]),
    <p class="more">Calls run from left to right.{[...rows.keys()].some((name) => !drawn.has(name)) && " The picture has only the first rows."}</p>,
  ];
}
