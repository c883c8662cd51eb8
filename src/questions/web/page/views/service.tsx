import { get } from "../api";
import { Fragment, h } from "../dom";
import { known, number } from "../format";
import { link } from "../links";
import { neighbourhood } from "../neighbourhood";
import { badge, card, evidenceLink, heading, hostLink, MOST_ROWS, names, serviceLink, table, unknowns } from "../parts";
import { Answers, Edge } from "../types";
import { affectedCard } from "./blast_radius";
import { Viewer } from "./view";

function edgeTable(edges: Edge[], end: "from" | "to", total: number): HTMLElement {
  return table(edges, [
    ["Service", (edge) => [serviceLink(edge[end]), edge.stale && badge("stale")]],
    ["Calls a request", (edge) => known(edge.calls_per_request), "number"],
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

function introduction({ service, requests_per_s }: Answers["service"]): HTMLElement {
  const labels = Object.entries(service.labels).sort().map(([key, value]) => `${key}=${value}`);
  return heading("Service", service.name, service.port > 0 && [
    `Port ${service.port} on `, names(service.hosts, hostLink, 4),
    requests_per_s > 0 && ` · ${number(requests_per_s)} requests/s `,
    labels.map((label) => <a class="chip" href={link("perimeter", { label })}>{label}</a>),
  ]);
}

export const serviceView: Viewer = async (params) => {
  const name = params.get("name") ?? "";
  const answer = await get("service", { name, limit: MOST_ROWS });
  const { version, callers, callees, caller_count, callee_count } = answer;
  const blast = await get("blast-radius", { name, scope: "service", version, limit: MOST_ROWS });
  const hint = <span class="more">Figures are calls for each request. Click an edge for its evidence.</span>;
  const body = (
    <>
      {introduction(answer)}
      {card("Direct calls", [hint, <a href={link("perimeter", { service: name })}>Perimeter</a>], neighbourhood(answer))}
      {affectedCard(blast)}
      <div class="columns">
        {card(`Callers (${number(caller_count)})`, null, edgeTable(callers, "from", caller_count))}
        {card(`Callees (${number(callee_count)})`, null, edgeTable(callees, "to", callee_count))}
      </div>
      {orderCard(answer)}
      {unknowns(answer.unknowns)}
    </>
  );
  return { title: name, version, body };
};
