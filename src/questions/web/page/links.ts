// All of a view's state is in the address, after the "#", so any view can be shared or bookmarked.

export type Params = Record<string, string | number | string[] | null | undefined>;

export function toQuery(params: Params): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) {
    for (const item of [value ?? []].flat()) query.append(name, String(item));
  }
  return query.toString();
}

export function here(): { view: string; params: URLSearchParams } {
  const [, view, query] = /^#?\/?([^?]*)\??(.*)$/s.exec(location.hash)!;
  return { view, params: new URLSearchParams(query) };
}

/** A link to a view, of the same version of the map as this one unless `params` names another. */
export function link(view: string, params: Params = {}): string {
  const query = toQuery({ version: here().params.get("version"), ...params });
  return `#/${view}${query && "?" + query}`;
}

/** Opens the link, and asks again if it is open already. */
export function ask(href: string): void {
  if (location.hash === href) dispatchEvent(new Event("hashchange"));
  else location.hash = href;
}

/** A link to this view, with some parameters changed. */
export function relink(changes: Params): string {
  const { view, params } = here();
  const kept = [...params.keys()].map((name) => [name, params.getAll(name)] as const);
  return link(view, { ...Object.fromEntries(kept), instead_of: null, ...changes });
}
