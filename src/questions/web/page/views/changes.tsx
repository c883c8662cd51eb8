import { Failure, get } from "../api";
import { Fragment, h } from "../dom";
import { count, number, time } from "../format";
import { link, relink } from "../links";
import { badge, card, csvButton, heading, MOST_ROWS, names, picker, serviceLink, summaryHeading, table, unknowns } from "../parts";
import { Answers } from "../types";
import { View, Viewer } from "./view";

function changeTable(diff: Answers["diff"], total: number): HTMLElement {
  const version = Math.max(diff.from_version, diff.to_version);
  return table(diff.changes, [
    ["Change", (row) => badge(row.change)],
    ["From", (row) => (row.kind === "client" || row.kind === "server" ? row.from : serviceLink(row.from))],
    ["To", (row) => (row.kind === "server" ? row.to : serviceLink(row.to))],
    ["Kind", (row) => row.kind],
    ["Detail", (row) => row.detail],
    ["", ({ from, to, kind }) => kind !== "client" && kind !== "server" && <a class="quiet" href={link("why", { from, to, version })}>evidence</a>, "number"],
  ], { total, first: 25 });
}

/** Each total leads to its own changes. */
function totals({ counts, change_count }: Answers["diff"], chosen: string | null): HTMLElement {
  const chip = (change: string | null, total: number) =>
    <a class="chip" href={relink({ change })} aria-current={change === chosen && "true"}>{number(total)} {change ?? "in all"}</a>;
  return <p>{chip(null, change_count)}{Object.entries(counts).sort().map(([change, total]) => chip(change, total))}</p>;
}

function sinceForm(typed = ""): HTMLElement {
  const input = (<input size="18" value={typed} placeholder="24h, yesterday or a date" required />) as HTMLInputElement;
  const submit = (event: Event) => {
    event.preventDefault();
    location.hash = relink({ since: input.value.trim() });
  };
  return <form onsubmit={submit}><label>Since {input}</label></form>;
}

async function diffView(params: URLSearchParams): Promise<View> {
  const { versions } = await get("versions");
  const version = Number(params.get("until") ?? params.get("version") ?? versions[0]?.version);
  const since = params.get("since") ?? versions.find((other) => other.version < version)?.version;
  if (since === undefined && versions.length < 2) {
    return { title: "Changes", body: heading("Changes", "Nothing to compare yet", "A comparison needs two versions.") };
  }
  const change = params.get("change");
  const diff = await get("diff", { since: since ?? version, version, change, limit: MOST_ROWS });
  const choose = (label: string, param: string, chosen: number) => {
    const listed = versions.some((v) => v.version === chosen) ? versions : [...versions, { version: chosen, published: undefined }];
    const text = (v: typeof listed[0]) => (v.published ? `v${v.version}, ${time(v.published)}` : `v${v.version}`);
    return picker(
      label,
      listed.map((v) => [text(v), relink({ since: diff.from_version, [param]: v.version })]),
      listed.findIndex((v) => v.version === chosen),
    );
  };
  const tools = [
    choose("From", "since", diff.from_version), choose("to", "until", version), sinceForm(),
    csvButton("diff", { since: diff.from_version, version, change }),
  ];
  const body = (
    <>
      {summaryHeading("Changes", `Version ${diff.from_version} → ${version}`, diff.summary.slice(0, 1),
        diff.services_added.length > 0 && ["New services: ", names(diff.services_added)],
        diff.services_removed.length > 0 && ["Services gone: ", names(diff.services_removed, String)])}
      {card(count(diff.change_count, "change"), tools, totals(diff, change), changeTable(diff, change ? diff.counts[change] ?? 0 : diff.change_count))}
      {unknowns(diff.unknowns)}
    </>
  );
  return { title: "Changes", version: Number(params.get("version") ?? version), body };
}

export const changesView: Viewer = (params) =>
  diffView(params).catch((error: Error) => {
    // The form stays, so that a slip in it can be put right.
    if (!(error instanceof Failure) || ![400, 404].includes(error.status) || !params.has("since")) throw error;
    return { title: "Changes", body: <>{heading("No answer", error.message)}{card("Compare", null, sinceForm(params.get("since")!))}</> };
  });
