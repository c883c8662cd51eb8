import { get } from "../api";
import { allCalls, Call, callLegend } from "../calls";
import { declaredCard } from "../declared";
import { Fragment, h } from "../dom";
import { known, number } from "../format";
import { link } from "../links";
import { neighbourhood } from "../neighbourhood";
import { badge, card, evidenceLink, heading, hostLink, MOST_ROWS, names, serviceLink, table, unknowns } from "../parts";
import { Answers } from "../types";
import { affectedCard } from "./blast_radius";
import { dependencyCards } from "./dependencies";
import { healthCard } from "./health";
import { Viewer } from "./view";

function edgeTable(edges: Call[], end: "from" | "to", total: number): HTMLElement {
  return table(edges, [
    ["Service", (edge) => [serviceLink(edge[end]), badge(edge.standing), edge.stale && badge("stale")]],
    ["Calls", (edge) => known(edge.calls_per_s, "/s"), "number"],
    ["For each request", (edge) => known(edge.calls_per_request), "number"],
    ["Lag", (edge) => known(edge.lag_ms, " ms"), "number"],
    ["", (edge) => evidenceLink(edge.from, edge.to), "number"],
  ], { total, first: 6 });
}

function orderCard({ order, order_count }: Answers["service"]): HTMLElement | false {
  return order_count > 0 && card("Order of calls", null, table(order, [
    ["First answers", (edge) => serviceLink(edge.from)],
    ["Then is called", (edge) => serviceLink(edge.to)],
    ["", (edge) => evidenceLink(edge.from, edge.to), "number"],
  ], { total: order_count, first: 6 }));
}

function introduction({ service, ports, requests_per_s }: Answers["service"]): HTMLElement {
  const labels = Object.entries(service.labels).sort().map(([key, value]) => `${key}=${value}`);
  return heading("Service", service.name, service.hosts.length > 0 && [
    ports.length > 0 ? `Port ${ports.join(", ")} on ` : "No port. Runs on ", names(service.hosts, hostLink, 4),
    requests_per_s > 0 && ` · ${number(requests_per_s)} requests/s `,
    labels.map((label) => <a class="chip" href={link("perimeter", { label })}>{label}</a>),
  ]);
}

export const serviceView: Viewer = async (params) => {
  const name = params.get("name") ?? "";
  const answer = await get("service", { name, limit: MOST_ROWS });
  const { version } = answer;
  const callers = allCalls(answer.callers, answer.seen_callers, answer.dependents);
  const callees = allCalls(answer.callees, answer.seen_callees, answer.dependencies);
  const [caller_count, callee_count] = [answer.caller_count + answer.seen_caller_count, answer.callee_count + answer.seen_callee_count];
  const [blast, dependencies, health] = await Promise.all([
    get("blast-radius", { name, scope: "service", limit: MOST_ROWS }),
    get("dependencies", { name, limit: MOST_ROWS }),
    healthCard(name),
  ]);
  const hint = <span class="more">Figures are calls a second. Click an edge for its evidence.</span>;
  const body = (
    <>
      {introduction(answer)}
      {card("Direct calls", [hint, <a href={link("perimeter", { service: name })}>Perimeter</a>],
        callLegend([...callers, ...callees].map((call) => call.standing)), neighbourhood(answer, callers, callees))}
      {declaredCard("What the catalog declares", answer.declared, answer.declared_count)}
      {affectedCard(blast, <a href={link("blast-radius", { name, scope: "service" })}>Teams, and what if it is slow</a>)}
      {dependencyCards(dependencies)}
      {health()}
      <div class="columns">
        {card(`Callers (${number(caller_count)})`, null, edgeTable(callers, "from", caller_count))}
        {card(`Callees (${number(callee_count)})`, null, edgeTable(callees, "to", callee_count))}
      </div>
      {orderCard(answer)}
      {unknowns(answer.unknowns)}
      {unknowns(dependencies.unknowns, "What the map doesn't know of its dependencies")}
      {unknowns(blast.unknowns, "What the map doesn't know of the blast radius")}
    </>
  );
  return { title: name, version, body };
};
