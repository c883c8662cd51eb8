// The pieces that views are made of.
import { download } from "./api";
import { Child, Fragment, h } from "./dom";
import { known, number, percent } from "./format";
import { link, Params } from "./links";
import { tablePlace } from "./place";
import { Gaps } from "./types";

const FIRST_ROWS = 12;
const FIRST_NAMES = 8;
export const MOST_ROWS = 1000;

export const serviceLink = (name: string) => <a href={link("service", { name })}>{name}</a>;
export const hostLink = (name: string) => <a href={link("blast-radius", { name, scope: "host" })}>{name}</a>;
export const outsideLink = (name: string) => <a href={link("blast-radius", { name, scope: "outside" })}>{name}</a>;
export const evidenceLink = (from: string, to: string) => <a class="quiet" href={link("why", { from, to })}>evidence</a>;
export const badge = (text: string) => <span class="badge" data-tone={text}>{text}</span>;
export const joined = (items: Child[], glue: string): Child => items.map((item, i) => [i > 0 && glue, item]);

/** The first few, and a button that shows the rest. */
export function names(all: string[], show: (name: string) => Child = serviceLink, first = FIRST_NAMES): HTMLElement {
  const expand = () => list.replaceWith(names(all, show, all.length));
  const rest = all.length > first && <button class="text" onclick={expand}>and {number(all.length - first)} more</button>;
  const list: HTMLElement = <span>{joined(all.slice(0, first).map(show), ", ")} {rest}</span>;
  return list;
}

export function heading(kind: string, title: Child, ...details: Child[]): HTMLElement {
  return <div class="heading"><p class="kind">{kind}</p><h1>{title}</h1>{details.map((d) => d && <p>{d}</p>)}</div>;
}

/** With the first lines that the command prints. */
export function summaryHeading(kind: string, title: Child, summary: string[], ...details: Child[]): HTMLElement {
  return heading(kind, title, summary.map((line) => <span class="headline">{line}</span>), ...details);
}

export function card(title: Child, aside: Child, ...body: Child[]): HTMLElement {
  return <section class="card"><div class="card-head"><h2>{title}</h2><div>{aside}</div></div>{body}</section>;
}

export function figures(...items: [label: string, value: Child][]): HTMLElement {
  return <dl class="figures">{items.map(([label, value]) => <div><dt>{label}</dt><dd>{value}</dd></div>)}</dl>;
}

export function meter(share: number, text = percent(share)): Child {
  return <span class="meter"><progress value={share} />{text}</span>;
}

export function picker(label: string, options: [text: string, href: string][], chosen: number): HTMLElement {
  const go = (event: Event) => (location.hash = (event.target as HTMLSelectElement).value);
  return (
    <label>
      {label}{" "}
      <select onchange={go}>{options.map(([text, href], i) => <option value={href} selected={i === chosen}>{text}</option>)}</select>
    </label>
  );
}

/** A button whose failure is shown beside it. After a success it reads `done`. */
export function action(label: string, run: () => Promise<unknown>, props: Record<string, unknown> = {}, done = label): HTMLElement {
  const error = <span class="error" role="alert" />;
  const show = (text: string, failure = "") => ([button.textContent, error.textContent] = [text, failure]);
  const click = () => run().then(() => show(done), (failure: Error) => show(label, failure.message));
  const button: HTMLElement = <button onclick={click} {...props}>{label}</button>;
  return <span>{error}{button}</span>;
}

export const saveButton = (label: string, path: string, params: Params, file: string) =>
  action(label, () => download(path, params, file));

export const csvButton = (path: string, params: Params) =>
  saveButton("CSV", path, { ...params, format: "csv", limit: 2 ** 32 - 1 }, `${path}.csv`);

export type Column<Row> = [title: Child, cell: (row: Row) => Child, style?: "number"];

/** `total` is how many rows the whole answer has, of which `rows` may be only the first. */
export function table<Row>(rows: Row[], columns: Column<Row>[], { total = rows.length, first = FIRST_ROWS, place = tablePlace() } = {}): HTMLElement {
  if (rows.length === 0) return <p class="empty">None in this version.</p>;
  const [length = first, noteLength] = place;
  const shown = rows.slice(0, length);
  const expand = () => {
    noteLength(length + MOST_ROWS);
    whole.replaceWith(table(rows, columns, { total, place: [length + MOST_ROWS, noteLength] }));
  };
  const whole: HTMLElement = (
    <div class="table">
      <table>
        <thead><tr>{columns.map(([title, , style]) => <th class={style}>{title}</th>)}</tr></thead>
        <tbody>{shown.map((row) => <tr>{columns.map(([, cell, style]) => <td class={style}>{cell(row)}</td>)}</tr>)}</tbody>
      </table>
      {total > shown.length && (
        <p class="more">
          {number(shown.length)} of {number(total)}.{" "}
          {rows.length > shown.length && <button class="text" onclick={expand}>Show more</button>}
        </p>
      )}
    </div>
  );
  return whole;
}

/** Each list of what the map doesn't know, with its title and whole length. */
export function gapTables(gaps: Gaps): [title: string, total: number, table: HTMLElement][] {
  const settle: Column<{ remedy: string }> = ["What would settle it", (row) => row.remedy];
  return [
    ["Untested services", gaps.untested_count, table(gaps.untested, [
      ["Service", (row) => serviceLink(row.service)],
      ["Why", (row) => row.reason],
      settle,
    ], { total: gaps.untested_count })],
    ["Unresolved ripples", gaps.unresolved_count, table(gaps.unresolved, [
      ["Ripple", (row) => <>{serviceLink(row.from)} → {serviceLink(row.to)}</>],
      ["Why", (row) => row.reason],
      ["Suspects", (row) => names(row.suspects, String)],
      settle,
    ], { total: gaps.unresolved_count })],
    ["Traffic not yet proved", gaps.unexplained_count, table(gaps.unexplained, [
      ["From", (row) => [
        row.from ? [serviceLink(row.from), " on "] : row.owner && `${row.owner} on `,
        row.host ? hostLink(row.host) : row.client_address,
      ]],
      ["To", (row) => (row.to ? serviceLink(row.to) : `${row.server_address} port ${row.port}`)],
      ["Kind", (row) => badge(row.transport)],
      ["Requests", (row) => known(row.requests_per_s, "/s"), "number"],
      ["Connections", (row) => (row.open_connections ? `${number(row.open_connections)} open` : known(row.connections_per_s, "/s")), "number"],
      ["May be", (row) => names(row.candidates, serviceLink, 3)],
      settle,
    ], { total: gaps.unexplained_count })],
  ];
}

/** One line, as the command prints it, which opens to the rest. */
export function unknowns(gaps: Gaps, title = "What the map doesn't know"): HTMLElement {
  return (
    <section class="card unknowns">
      {gaps.warnings?.map((warning) => <p>{warning}</p>)}
      <details>
        <summary><b>{title}.</b> {gaps.summary?.replace(/^.*?: ./, (lead) => lead.slice(-1).toUpperCase())}</summary>
        <ul>{gaps.notes.filter((note) => !gaps.warnings?.includes(note)).map((note) => <li>{note}</li>)}</ul>
        {gapTables(gaps).map(([name, total, list]) => total > 0 && <details><summary>{name}</summary>{list}</details>)}
      </details>
    </section>
  );
}
