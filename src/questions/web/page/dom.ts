// JSX that makes DOM nodes. Strings only ever become text nodes or attribute values, never markup.

export type Child = Node | string | number | false | null | undefined | Child[];
export type Point = [x: number, y: number];

declare global {
  // eslint-disable-next-line @typescript-eslint/no-namespace -- the compiler looks for JSX's types here
  namespace JSX {
    type Element = HTMLElement;
    interface IntrinsicElements {
      [tag: string]: object;
    }
  }
}

const SVG_TAGS = new Set(["svg", "g", "path", "rect", "circle", "line", "text", "title", "marker", "svg-a"]);

export const Fragment = "fragment";

function create(tag: string): Element | DocumentFragment {
  if (tag === Fragment) return document.createDocumentFragment();
  if (!SVG_TAGS.has(tag)) return document.createElement(tag);
  return document.createElementNS("http://www.w3.org/2000/svg", tag.replace("svg-", ""));
}

function append(parent: ParentNode, child: Child): void {
  if (Array.isArray(child)) child.forEach((item) => append(parent, item));
  else if (child || child === 0) parent.append(child instanceof Node ? child : String(child));
}

export type Props = Record<string, string | number | boolean | undefined | EventListener>;

export function h(tag: string, props: Props | null, ...children: Child[]): HTMLElement {
  const node = create(tag) as HTMLElement;
  for (const [name, value] of Object.entries(props ?? {})) {
    if (typeof value === "function") node.addEventListener(name.replace(/^on/, ""), value);
    else if (value !== false && value !== undefined) node.setAttribute(name, value === true ? "" : String(value));
  }
  append(node, children);
  return node;
}
