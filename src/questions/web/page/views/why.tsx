import { get } from "../api";
import { progressChart, slotChart, timingChart } from "../charts";
import { Fragment, h } from "../dom";
import { known, number, time } from "../format";
import { gainText } from "../gain";
import { pathLinks } from "../hits";
import { relink } from "../links";
import { stateCard } from "../pair_states";
import { badge, card, figures, heading, hostLink, names, serviceLink, table, unknowns } from "../parts";
import { Answers, Edge, Test } from "../types";
import { Viewer } from "./view";

interface Proof { statistic: number; threshold: number; last_confirmed?: string }

function proofFigures(proof: Proof, edge?: Edge): HTMLElement {
  const measures: [string, string][] = !edge ? [] : edge.kind === "depends" ? [["Gain", gainText(edge)]] : [
    ["Calls", known(edge.calls_per_s, "/s")],
    ["Calls a request", known(edge.calls_per_request)],
    ["Lag", known(edge.lag_ms, " ms")],
  ];
  return figures(
    ["Evidence (log e-value)", number(proof.statistic)],
    ["Threshold", known(proof.threshold)],
    ...measures,
    ["Last confirmed", <small>{time(proof.last_confirmed)}</small>],
  );
}

function testCard(test: Test, explanation: string): HTMLElement {
  return card(["Experiment ", <code>{test.experiment}</code>], [badge(test.kind), badge(test.outcome)],
    <p>{explanation}</p>,
    <div class="columns">{timingChart(test)}{slotChart(test)}{progressChart(test)}</div>,
    test.parts.length > 0 && table(test.parts, [
      ["Part", (part) => part.name],
      ["Statistic", (part) => number(part.statistic), "number"],
      ["Threshold", (part) => known(part.threshold), "number"],
    ]),
    test.hosts.length > 0 && <p class="more">From the records of {names(test.hosts, hostLink)}</p>);
}

function historyCard({ history }: Answers["why"]): HTMLElement {
  return card("History", null, table([...history].reverse(), [
    ["When", (event) => time(event.at)],
    ["Edge", (event) => [badge(event.kind), badge(event.outcome)]],
    ["Experiment", (event) => <a href={relink({ experiment: event.experiment })}><code>{event.experiment}</code></a>],
    ["Statistic", (event) => number(event.statistic), "number"],
    ["Threshold", (event) => known(event.threshold), "number"],
  ]));
}

export const whyView: Viewer = async (params) => {
  const [why, session] = await Promise.all([get("why", { from: params.get("from"), to: params.get("to") }), get("session")]);
  const usual = why.edges.find(({ kind }) => kind === "depends") ?? why.edges.find(({ kind }) => kind === "calls") ?? why.edges[0];
  const experiment = params.get("experiment") ?? usual?.experiment ?? why.tests[why.tests.length - 1]?.experiment;
  const isChosen = (one?: { experiment: string }) => one !== undefined && one.experiment === experiment;
  const edge = [usual, ...why.edges].find((one) => isChosen(one) || isChosen(one?.waits));
  const test = why.tests.find(isChosen);
  const proof = [edge, edge?.waits, test, ...why.history].find(isChosen);
  const body = (
    <>
      {heading("Evidence", [serviceLink(why.from), " → ", serviceLink(why.to)], why.verdict,
        why.path.length > 2 && ["Shortest chain of calls: ", pathLinks(why.path)])}
      {why.state && stateCard(why.state, { ...session, live: session.live && !params.has("version") })}
      {proof && proofFigures(proof, edge)}
      {edge?.why_no_gain_high && <p class="more">The gain has no upper bound: {edge.why_no_gain_high}</p>}
      {test && testCard(test, why.explanations[test.experiment])}
      {!test && experiment && card(["Experiment ", <code>{experiment}</code>], null,
        <p>{why.explanations[experiment]}</p>,
        <p class="more">Its stored test isn't here. To see it with a saved map, start <code>ripplemap web</code> with <code>--tests FILE</code>.</p>)}
      {historyCard(why)}
      {unknowns(why.unknowns)}
    </>
  );
  return { title: `${why.from} → ${why.to}`, version: why.version, body };
};
