// All of a small map's services.
import { callTitle, standingOf } from "./calls";
import { h } from "./dom";
import { Arrow, layers, Vertex } from "./layers";
import { link } from "./links";
import { serviceBox } from "./neighbourhood";
import { Group, Link } from "./types";

const BOX = { width: 124, height: 28, letters: 15 };

/** Each group is one service. */
export function serviceGraph(services: Group[], calls: Link[]): HTMLElement {
  const vertices = services.map(({ name }): Vertex => ({ name, draw: (x, y) => serviceBox(name, x, y, "node", BOX) }));
  return layers("Services", BOX, vertices, calls.map((call): Arrow => {
    const [from, to] = [services[call.from].name, services[call.to].name];
    const draw = (d: string) => (
      <svg-a href={link("why", { from, to })} class={`edge ${standingOf(call)}`}>
        {callTitle(from, to, standingOf(call))}
        <path d={d} class="target" />
        <path d={d} marker-end="url(#arrow)" />
      </svg-a>
    );
    return { from, to, draw };
  }));
}
