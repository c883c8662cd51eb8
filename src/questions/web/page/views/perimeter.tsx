import { get } from "../api";
import { Fragment, h } from "../dom";
import { count, known, number } from "../format";
import { link } from "../links";
import { badge, card, csvButton, evidenceLink, figures, heading, MOST_ROWS, names, saveButton, serviceLink, table, unknowns } from "../parts";
import { Answers } from "../types";
import { View, Viewer } from "./view";

async function suggestionsView(): Promise<View> {
  const answer = await get("suggested-perimeters");
  const open = ({ label, around }: typeof answer.suggestions[0]) => link("perimeter", label ? { label } : { around });
  const list = table(answer.suggestions, [
    ["Perimeter", (row) => <a href={open(row)}>{row.label || `${row.around} & co`}</a>],
    ["Services", (row) => names(row.services, serviceLink, 4)],
    ["Calls inside", (row) => number(row.internal_edges), "number"],
    ["In", (row) => number(row.edges_in), "number"],
    ["Out", (row) => number(row.edges_out), "number"],
    ["Unexplained", (row) => number(row.unexplained), "number"],
  ]);
  const body = (
    <>
      {heading("Perimeters", "Where few calls cross", "Open one of these, or search for a label to draw your own.")}
      {card("Suggestions", null, list)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title: "Perimeters", version: answer.version, body };
}

function trafficCards({ crossing, unproven, edges_in, edges_out, unproven_count }: Answers["perimeter"]): HTMLElement[] {
  return [
    card("Calls that cross", null, table(crossing, [
      ["Way", (row) => badge(row.direction)],
      ["From", ({ edge }) => serviceLink(edge.from)],
      ["To", ({ edge }) => [serviceLink(edge.to), edge.stale && badge("stale")]],
      ["Calls", ({ edge }) => known(edge.calls_per_s, "/s"), "number"],
      ["", ({ edge }) => evidenceLink(edge.from, edge.to), "number"],
    ], { total: edges_in + edges_out })),
    card("Traffic without proof", null, table(unproven, [
      ["Way", (row) => badge(row.direction)],
      ["From", (row) => (row.caller ? `${row.caller} on ${row.client}` : row.client)],
      ["To", (row) => row.server],
      ["Because it is", (row) => badge(row.cause)],
      ["Rules", (row) => (row.blocked ? "block" : row.unguarded ? "not guarded" : "allow")],
    ], { total: unproven_count })),
  ];
}

export const perimeterView: Viewer = async (params) => {
  const inside = { service: params.getAll("service"), label: params.getAll("label"), around: params.getAll("around") };
  if (Object.values(inside).flat().length === 0) return suggestionsView();
  const answer = await get("perimeter", { ...inside, limit: MOST_ROWS });
  const { version, neighbours } = answer;
  const title = inside.label.join(", ") || count(answer.services.length, "service");
  const rules = [
    csvButton("perimeter", { ...inside, version }),
    saveButton("List to review", "perimeter", { ...inside, version, format: "review" }, "reviewed.txt"),
    saveButton("nftables", "perimeter", { ...inside, version, format: "nftables" }, "perimeter.nft"),
    saveButton("Kubernetes", "perimeter", { ...inside, version, format: "kubernetes" }, "perimeter.yaml"),
  ];
  const body = (
    <>
      {heading("Perimeter", title, names(answer.services))}
      {figures(
        ["Calls inside", number(answer.internal_edges)],
        ["Calls in", number(answer.edges_in)],
        ["Calls out", number(answer.edges_out)],
        ["Unproven", number(answer.unproven_count)],
      )}
      {card("Allow-lists", rules,
        <p>Before you apply them, check them against recorded flows with <code>ripplemap perimeter --dry-run</code>.</p>,
        answer.warnings.map((warning) => <p>{warning}</p>),
        neighbours.length > 0 && <p>Address rules can't keep out services that share a host with the inside: {names(neighbours)}</p>)}
      {trafficCards(answer)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title, version, body };
};
