import { get } from "../api";
import { callGraph, groupName } from "../call_graph";
import { Child, Fragment, h } from "../dom";
import { count, number } from "../format";
import { link, Params, relink } from "../links";
import { card, Column, heading, names, picker, saveButton, serviceLink, summaryHeading, table, unknowns } from "../parts";
import { placeColumns, RANK_LEGEND, SERVICE_COLUMNS } from "../ranks";
import { Answers, Rank } from "../types";
import { View, Viewer } from "./view";

const SERVICES_SHOWN = 10;
const OTHERS_SHOWN = 5;

type Overview = Answers["overview"];

function rankCard(title: string, rows: Rank[], total: number, columns: Column<Rank>[], question: Params, ...below: Child[]): Child {
  return total > 0 && card(title, <a href={link("critical", question)}>{total > rows.length ? `All ${number(total)}` : "Sort and filter"}</a>, table(rows, columns), below);
}

function serviceCard(title: string, { services, service_count }: Answers["critical"], question: Params = {}): Child {
  return rankCard(title, services, service_count, Object.values(SERVICE_COLUMNS), question, <p class="more">{RANK_LEGEND}</p>);
}

function otherCards(ranking: Answers["critical"], singles: Answers["critical"]): Child {
  const places = (scope: "host" | "site") => Object.values(placeColumns(scope));
  const name: Column<Rank> = ["Service", (row) => serviceLink(row.name)];
  const { hit, users, hosts } = SERVICE_COLUMNS;
  const allShown = singles.services.every((single) => ranking.services.some((row) => row.name === single.name));
  const singlesCard = !allShown &&
    rankCard("Single points of failure", singles.services, singles.service_count, [name, hit, ["Runs on", (row) => row.words.runs_on]], { single_points: "true" });
  const entryCard = rankCard("Entry points", ranking.entry_points.slice(0, OTHERS_SHOWN), ranking.entry_point_count, [name, users, hosts], { list: "entry-points" });
  return [
    singlesCard && entryCard ? <div class="columns">{singlesCard}{entryCard}</div> : [singlesCard, entryCard],
    rankCard("Hosts", ranking.hosts.slice(0, OTHERS_SHOWN), ranking.host_count, places("host"), { list: "hosts" }),
    ranking.site_count > 1 && rankCard("Sites", ranking.sites.slice(0, OTHERS_SHOWN), ranking.site_count, places("site"), { list: "sites" }),
  ];
}

function pictureCard({ version, by, groupings, groups, links }: Overview): HTMLElement {
  const options = groupings.map((name): [string, string] => [name.replace("label:", ""), relink({ by: name, group: null })]);
  const tools = [
    picker("Group by", options, groupings.indexOf(by)),
    saveButton("DOT", "export", { version, format: "dot" }, "map.dot"),
    saveButton("GraphML", "export", { version, format: "graphml" }, "map.graphml"),
    saveButton("CSV", "export", { version, format: "csv" }, "edges.csv"),
  ];
  const open = (name: string) => <a href={relink({ by, group: name })}>{groupName(name)}</a>;
  return card("Who calls whom", tools, callGraph("Calls", groups, links, by === "service" ? groups.length : 0),
    by !== "service" && <p class="more">Groups: {names(groups.map((group) => group.name), open)}</p>);
}

async function groupView({ version, by, groups, unknowns: gaps }: Overview, { name, nodes, links }: NonNullable<Overview["opened"]>): Promise<View> {
  const group = groups.find((one) => one.name === name)!;
  const ranking = await get("critical", { list: "services", by, group: name, limit: SERVICES_SHOWN });
  const drawn = nodes.filter((node) => node.services.length > 0).length;
  const label = by.startsWith("label:") && name && `${by.replace("label:", "")}=${name}`;
  const tools = label && [<a href={link("blast-radius", { name: label })}>What if it fails?</a>, <a href={link("perimeter", { label })}>Perimeter</a>];
  const body = (
    <>
      {heading(by.replace("label:", ""), groupName(name), [
        `${count(group.services.length, "service")}, with ${count(group.internal_edges, "proved call")} among them. `,
        <a href={relink({ group: null })}>Back to all groups</a>,
      ])}
      {card(drawn < group.services.length ? `Its ${drawn} busiest services, and their calls` : "Its services and their calls", tools,
        callGraph("Calls", nodes, links, drawn))}
      {serviceCard("What their loss would hit", ranking, { by, group: name })}
      {unknowns(gaps)}
    </>
  );
  return { title: groupName(name), version, body };
}

export const overviewView: Viewer = async (params) => {
  const [overview, ranking, singles] = await Promise.all([
    get("overview", { by: params.get("by"), group: params.get("group") }),
    get("critical", { limit: SERVICES_SHOWN }),
    get("critical", { list: "services", single_points: "true", limit: OTHERS_SHOWN }),
  ]);
  if (overview.opened) return groupView(overview, overview.opened);
  const body = (
    <>
      {summaryHeading("Overview", "What matters most", ranking.summary)}
      {serviceCard("Services", ranking)}
      {otherCards(ranking, singles)}
      {pictureCard(overview)}
      {unknowns(ranking.unknowns)}
    </>
  );
  return { title: "Overview", version: ranking.version, body };
};
