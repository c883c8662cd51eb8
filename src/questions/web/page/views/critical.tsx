import { get } from "../api";
import { Child, Fragment, h } from "../dom";
import { count } from "../format";
import { ask, link, relink } from "../links";
import { card, Column, csvButton, heading, MOST_ROWS, table, unknowns } from "../parts";
import { moreServiceColumns, placeColumns, RANK_LEGEND, RankColumns, SERVICE_COLUMNS } from "../ranks";
import { Answers, Rank } from "../types";
import { Viewer } from "./view";

const FIRST_ROWS = 50;
const LISTS = { services: "service", "entry-points": "entry point", hosts: "host", sites: "site" };
const CHOICES = ["sort", "reverse", "match", "single_points", "by", "group"];

type List = keyof typeof LISTS;

function partsOf(answer: Answers["critical"], list: List): [Rank[], number, RankColumns] {
  if (list === "hosts") return [answer.hosts, answer.host_count, placeColumns("host")];
  if (list === "sites") return [answer.sites, answer.site_count, placeColumns("site")];
  const columns = { ...SERVICE_COLUMNS, ...moreServiceColumns(answer.by) };
  return list === "services" ? [answer.services, answer.service_count, columns] : [answer.entry_points, answer.entry_point_count, columns];
}

/** The server sorts, since the page may have only the first rows. */
function sortable(columns: RankColumns, sort: string, reversed: boolean): Column<Rank>[] {
  return Object.entries(columns).map(([name, [title, ...rest]]) => {
    const upwards = reversed !== (name === "name" || name === "group");
    const href = relink({ sort: name, reverse: name === sort && !reversed ? "true" : null });
    return [name.startsWith("_") ? title : <a href={href} class="sort" aria-current={name === sort && "true"}>{title}{name === sort && (upwards ? " ▲" : " ▼")}</a>, ...rest];
  });
}

function filters(params: URLSearchParams): Child {
  const match = (<input type="search" name="match" placeholder="Part of a name" aria-label="Part of a name" value={params.get("match") ?? ""} />) as HTMLInputElement;
  const single = (<input type="checkbox" checked={params.get("single_points") === "true"} />) as HTMLInputElement;
  const apply = (event: Event) => {
    event.preventDefault();
    ask(relink({ match: match.value.trim() || null, single_points: single.checked ? "true" : null }));
  };
  single.addEventListener("change", apply);
  return [
    params.has("group") && <a class="chip" href={relink({ group: null })} title="Show all groups">{params.get("group") || "(none)"} ✕</a>,
    params.has("sort") && <a href={relink({ sort: null, reverse: null })}>Sort by rank</a>,
    <label>{single} Single points only</label>,
    <form onsubmit={apply}>{match}</form>,
  ];
}

export const criticalView: Viewer = async (params) => {
  const list = (params.get("list") ?? "services") as List;
  const question = { list, ...Object.fromEntries(CHOICES.map((name) => [name, params.get(name)])) };
  const answer = await get("critical", { ...question, limit: MOST_ROWS });
  const { version } = answer;
  const [rows, total, columns] = partsOf(answer, list);
  const sort = list === "entry-points" && answer.sort === "rank" ? "users" : answer.sort;
  const tabs = Object.keys(LISTS).map((name) => (
    <a class="chip" href={link("critical", { list: name })} aria-current={name === list && "true"}>{name.replace("-", " ")}</a>
  ));
  const body = (
    <>
      {heading("Ranking", "What would each loss hit?", tabs)}
      {card(count(total, LISTS[list]), [filters(params), csvButton("critical", { ...question, version })],
        table(rows, sortable(columns, sort, params.get("reverse") === "true"), { total, first: FIRST_ROWS }), <p class="more">{RANK_LEGEND}</p>)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title: "Ranking", version, body };
};
