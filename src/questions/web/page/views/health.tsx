import { Failure, get } from "../api";
import { Child, Fragment, h } from "../dom";
import { count, number } from "../format";
import { badge, card, Column, csvButton, heading, MOST_ROWS, serviceLink, table } from "../parts";
import { Answers, Figures } from "../types";
import { rulesCard } from "./rules";
import { Viewer } from "./view";

type Edge = Answers["health"]["edges"][0];

const NOT_FOUND = 404;

function figure(title: string, field: keyof Figures, unit: string): Column<Edge> {
  const text = (figures?: Figures) => {
    const value = figures?.[field];
    return value === undefined ? "unknown" : number(value) + unit;
  };
  return [title, ({ now, day }) => [text(now), <span class="more"> ({text(day)})</span>], "number"];
}

function unanswered({ unanswered_per_s, waiting = 0, oldest_s = 0 }: Figures = {}): string {
  if (unanswered_per_s === undefined) return "unknown";
  return `${number(unanswered_per_s)}/s${waiting > 0 ? `, and ${number(waiting)} waiting for up to ${number(oldest_s)} s` : ""}`;
}

/** Of one service's edges, or of all. A saved map has none. */
export async function healthCard(service?: string): Promise<() => Child> {
  const health = await get("health", { service, limit: MOST_ROWS }).catch((failure: Failure) => failure);
  if (health instanceof Error) return () => health.status !== NOT_FOUND && card("Health", null, <p class="error">{health.message}</p>);
  return () => card(`Health of ${count(health.edge_count, "call")}`, csvButton("health", { service }),
    ["Each figure is of now, and the one in brackets is of the last day.", ...health.notes].map((note) => <p class="more">{note}</p>),
    table(health.edges, [
      ["From", (edge) => (edge.from ? serviceLink(edge.from) : "other clients")],
      ["To", (edge) => [serviceLink(edge.to), edge.change ? badge(edge.change) : Boolean(edge.now?.refusals_per_s) && badge("refusing")]],
      figure("Requests", "requests_per_s", "/s"),
      figure("Refusals", "refusals_per_s", "/s"),
      ["Unanswered", ({ now }) => unanswered(now), "number"],
      figure("Median", "p50_ms", " ms"),
      figure("99th percentile", "p99_ms", " ms"),
    ], { total: health.edge_count }));
}

export const healthView: Viewer = async () => {
  const [check, health] = await Promise.all([get("check", { limit: MOST_ROWS }), healthCard()]);
  const body = (
    <>
      {heading("Health", "Rules and calls")}
      {rulesCard(check)}
      {health() || card("Health", null, <p class="empty">Only a running cluster knows how its calls are doing.</p>)}
    </>
  );
  return { title: "Health", version: check.version, body };
};
