import { Failure, get } from "../api";
import { Fragment, h } from "../dom";
import { count, known, number } from "../format";
import { link } from "../links";
import { badge, card, evidenceLink, figures, heading, MOST_ROWS, names, serviceLink, table, unknowns } from "../parts";
import { Answers } from "../types";
import { choiceCard, decideButtons, doubtsCard, questionIn, rulesCard, trialCard } from "./perimeter_rules";
import { View, Viewer } from "./view";

async function suggestionsView(params: URLSearchParams): Promise<View> {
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
      {heading("Perimeters", "Where few calls cross", "Open one of these, or choose the services yourself.")}
      {card("Suggestions", null, list)}
      {choiceCard(params)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title: "Perimeters", version: answer.version, body };
}

function trafficCards({ crossing, unproven, edges_in, edges_out, unproven_count }: Answers["perimeter"]): HTMLElement[] {
  return [
    card("Proved calls that cross", null, table(crossing, [
      ["Way", (row) => badge(row.direction)],
      ["From", ({ edge }) => serviceLink(edge.from)],
      ["To", ({ edge }) => [serviceLink(edge.to), edge.stale && badge("stale")]],
      ["Calls", ({ edge }) => known(edge.calls_per_s, "/s"), "number"],
      ["", ({ edge }) => evidenceLink(edge.from, edge.to), "number"],
    ], { total: edges_in + edges_out })),
    card("Traffic that crosses without proof", null, table(unproven, [
      ["Way", (row) => badge(row.direction)],
      ["From", (row) => (row.caller ? `${row.caller} on ${row.client}` : row.client)],
      ["To", (row) => row.server],
      ["Because it is", (row) => badge(row.cause)],
      ["Rules", (row) => (row.undecided ? "in doubt" : row.blocked ? "block" : row.unguarded ? "not guarded" : "allow")],
      ["", (row) => row.undecided && decideButtons(row.line), "number"],
    ], { total: unproven_count })),
  ];
}

async function chosenView(params: URLSearchParams): Promise<View> {
  const question = questionIn(params);
  const answer = await get("perimeter", { ...question, limit: MOST_ROWS });
  const { version, neighbours } = answer;
  const chosen = [...params.getAll("label"), ...params.getAll("service"), ...params.getAll("around").map((name) => `${name} & co`)];
  const title = params.has("label") ? chosen.join(", ") : count(answer.services.length, "service");
  const named = { ...question, version, name: params.get("name") ?? answer.suggested_name };
  const calls = (proved: number, seen: number) => `${number(proved + seen)}${seen ? ` (${number(proved)} proved)` : ""}`;
  const body = (
    <>
      {heading("Perimeter", title, names(answer.services))}
      {figures(
        ["Calls inside", calls(answer.internal_edges, answer.seen_inside)],
        ["Calls in", calls(answer.edges_in, answer.seen_in)],
        ["Calls out", calls(answer.edges_out, answer.seen_out)],
        ["Unproven channels", number(answer.unproven_count)],
      )}
      {choiceCard(params, answer.suggested_name)}
      {answer.undecided_count > 0 && doubtsCard(answer)}
      {rulesCard(named, answer,
        neighbours.length > 0 && <p>Address rules can't keep out services that share a host with the inside: {names(neighbours)}</p>)}
      {trialCard(named)}
      {trafficCards(answer)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title, version, body };
}

export const perimeterView: Viewer = async (params) => {
  if (!["service", "label", "around"].some((name) => params.has(name))) return suggestionsView(params);
  // The form stays, so that a slip in it can be put right.
  return chosenView(params).catch((error: Error) => {
    if (!(error instanceof Failure) || ![400, 404].includes(error.status)) throw error;
    return { title: "Perimeter", body: <>{heading("No answer", error.message)}{choiceCard(params)}</> };
  });
};
