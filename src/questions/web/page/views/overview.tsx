import { get } from "../api";
import { callLegend } from "../calls";
import { Fragment, h } from "../dom";
import { count, known, number } from "../format";
import { groupGraph, groupName } from "../group_graph";
import { link, relink } from "../links";
import { card, names, picker, saveButton, serviceLink, table, unknowns } from "../parts";
import { serviceGraph } from "../service_graph";
import { Answers, Group } from "../types";
import { coverageFigures } from "./coverage";
import { Viewer } from "./view";

const MEMBERS_SHOWN = 40;

function groupCard(group: Group, by: string): HTMLElement {
  const label = `${by.replace("label:", "")}=${group.name}`;
  const perimeter = by.startsWith("label:") && group.name && <a href={link("perimeter", { label })}>Perimeter</a>;
  return card(groupName(group), perimeter,
    <p class="more">{count(group.services.length, "service")}, with {count(group.internal_edges, "proved call")} among them.</p>,
    <p>{names(group.services, serviceLink, MEMBERS_SHOWN)}</p>);
}

function groupList(groups: Group[]): HTMLElement {
  const open = (name: string) => <a href={relink({ group: name })}>{name || "(none)"}</a>;
  return <p class="more">Groups: {names(groups.map((group) => group.name), open, 4)}</p>;
}

function hubsCard(hubs: Answers["overview"]["hubs"]): HTMLElement {
  return card("Most called", null, table(hubs, [
    ["Service", (hub) => serviceLink(hub.service)],
    ["Callers", (hub) => number(hub.callers), "number"],
    ["Requests", (hub) => known(hub.requests_per_s, "/s"), "number"],
  ]));
}

export const overviewView: Viewer = async (params) => {
  const overview = await get("overview", { by: params.get("by") });
  const { version, by, groupings, groups, links } = overview;
  const coverage = await get("coverage", { version, limit: 0 });
  const chosen = groups.find((group) => group.name === params.get("group"));
  const options = groupings.map((name): [string, string] => [name.replace("label:", ""), relink({ by: name, group: null })]);
  const tools = [
    picker("Group by", options, groupings.indexOf(by)),
    saveButton("DOT", "export", { version, format: "dot" }, "map.dot"),
    saveButton("GraphML", "export", { version, format: "graphml" }, "map.graphml"),
  ];
  const body = (
    <>
      {coverageFigures(coverage)}
      <div class="columns wide-left">
        {card("Who calls whom", tools, callLegend(),
          by === "service" ? serviceGraph(groups, links) : [groupGraph(groups, links, chosen), groupList(groups)])}
        {chosen ? groupCard(chosen, by) : hubsCard(overview.hubs)}
      </div>
      {unknowns(overview.unknowns)}
    </>
  );
  return { title: "Overview", version, body };
};
