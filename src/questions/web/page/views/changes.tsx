import { get } from "../api";
import { Fragment, h } from "../dom";
import { count, time } from "../format";
import { link, relink } from "../links";
import { badge, card, csvButton, heading, MOST_ROWS, names, picker, serviceLink, table, unknowns } from "../parts";
import { Answers } from "../types";
import { Viewer } from "./view";

function changeTable(diff: Answers["diff"]): HTMLElement {
  const version = Math.max(diff.from_version, diff.to_version);
  return table(diff.changes, [
    ["Change", (row) => badge(row.change)],
    ["From", (row) => (row.kind === "client" || row.kind === "server" ? row.from : serviceLink(row.from))],
    ["To", (row) => (row.kind === "server" ? row.to : serviceLink(row.to))],
    ["Kind", (row) => row.kind],
    ["Detail", (row) => row.detail],
    ["", ({ from, to, kind }) => kind !== "client" && kind !== "server" && <a class="quiet" href={link("why", { from, to, version })}>evidence</a>, "number"],
  ], { total: diff.change_count, first: 25 });
}

export const changesView: Viewer = async (params) => {
  const { versions } = await get("versions");
  const version = Number(params.get("until") ?? params.get("version") ?? versions[0]?.version);
  const since = Number(params.get("since") ?? versions.find((other) => other.version < version)?.version);
  if (Number.isNaN(since) && versions.length < 2) {
    return { title: "Changes", body: heading("Changes", "Nothing to compare yet", "A comparison needs two versions.") };
  }
  const diff = await get("diff", { since: since || version, version, limit: MOST_ROWS });
  const choose = (label: string, param: string, chosen: number) => picker(
    label,
    versions.map((v) => [`v${v.version}, ${time(v.published)}`, relink({ since: diff.from_version, [param]: v.version })]),
    versions.findIndex((v) => v.version === chosen),
  );
  const tools = [choose("From", "since", diff.from_version), choose("to", "until", version), csvButton("diff", { since: diff.from_version, version })];
  const body = (
    <>
      {heading("Changes", `Version ${diff.from_version} → ${version}`,
        diff.services_added.length > 0 && ["New services: ", names(diff.services_added)],
        diff.services_removed.length > 0 && ["Services gone: ", names(diff.services_removed, String)])}
      {card(count(diff.change_count, "change"), tools, changeTable(diff))}
      {unknowns(diff.unknowns)}
    </>
  );
  return { title: "Changes", version: Number(params.get("version") ?? version), body };
};
