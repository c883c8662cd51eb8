import { get } from "./api";
import { h } from "./dom";
import { link } from "./links";

function destination({ type, name }: { type: string; name: string }, typed: string): string {
  const isAddress = /^[\d.]+$|:/.test(typed);
  const instead_of = isAddress || name.toLowerCase().includes(typed.toLowerCase()) ? null : typed;
  if (type === "service") return link("service", { name, instead_of });
  return type === "label" ? link("perimeter", { label: name, instead_of }) : link("blast-radius", { name, scope: type, instead_of });
}

/** A search box. "/" focuses it, the arrow keys choose, and Enter opens. */
export function searchBox(): HTMLElement {
  const list = <div id="matches" role="listbox" onmousedown={(event: Event) => event.preventDefault()} />;
  const input = (
    <input type="search" role="combobox" aria-controls="matches" aria-label="Search" autocomplete="off" spellcheck="false"
      placeholder="Service, host or address   /" />
  ) as HTMLInputElement;
  let chosen = 0;
  let searching = Promise.resolve();

  function choose(index: number): void {
    const options = list.querySelectorAll("a");
    chosen = (index + options.length) % options.length || 0;
    options.forEach((option, i) => option.setAttribute("aria-selected", String(i === chosen)));
  }

  async function search(): Promise<void> {
    const typed = input.value;
    const found = await get("search", { q: typed.trim() }).then(
      ({ matches }) => matches.map((m) => <a role="option" href={destination(m, typed.trim())}>{m.name}<small>{m.type}</small></a>),
      (failure: Error) => [<p>{failure.message}</p>],
    );
    if (typed !== input.value) return;
    list.replaceChildren(...(!typed ? [] : found.length ? found : [<p>Nothing has a name like that.</p>]));
    choose(0);
  }

  input.addEventListener("input", () => {
    searching = search();
  });
  input.addEventListener("keydown", (event) => {
    if (event.key === "ArrowDown" || event.key === "ArrowUp") choose(chosen + (event.key === "ArrowUp" ? -1 : 1));
    else if (event.key === "Enter") void searching.then(() => list.querySelectorAll("a")[chosen]?.click());
    else if (event.key === "Escape") input.blur();
    else return;
    event.preventDefault();
  });
  list.addEventListener("click", () => {
    input.value = "";
    input.blur();
    setTimeout(() => list.replaceChildren());
  });
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement || event.target instanceof HTMLTextAreaElement) return;
    event.preventDefault();
    input.focus();
  });
  return <div class="search">{input}{list}</div>;
}
