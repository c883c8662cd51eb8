import { Child, h } from "../dom";
import { known } from "../format";
import { hitGraph } from "../hit_graph";
import { basisLegend, hitColumns, rowCount } from "../hits";
import { card, csvButton, outsideLink, serviceLink, table } from "../parts";
import { Answers } from "../types";

const OUTSIDE_DRAWN = 3;

function timeCard({ times, latency_ms }: Answers["dependencies"]): Child {
  const whole = latency_ms !== undefined && <span class="more">A request takes {known(latency_ms, " ms")} on average. Its calls may overlap.</span>;
  return times.length > 0 && card("Where its time goes", whole, table(times, [
    ["Callee", (time) => serviceLink(time.service)],
    ["Calls a request", (time) => known(time.calls_per_request), "number"],
    ["Each takes", (time) => known(time.call_ms, " ms"), "number"],
    ["Time a request", (time) => known(time.ms_per_request, " ms"), "number"],
  ], { first: 6 }), <p class="more">Only calls whose time is known are listed.</p>);
}

export function dependencyCards(answer: Answers["dependencies"]): Child {
  const { dependencies, outside, outside_count } = answer;
  return [
    rowCount(answer) + outside_count > 0 && card("Depends on", csvButton("dependencies", { name: answer.service, version: answer.version }),
      basisLegend(answer), hitGraph("Dependencies", [...outside.slice(0, OUTSIDE_DRAWN), ...dependencies], true),
      dependencies.length > 0 && table(dependencies, [["Service", (hit) => serviceLink(hit.service)], ...hitColumns()], { total: rowCount(answer) })),
    timeCard(answer),
    outside_count > 0 && card("Outside servers that it may depend on", null,
      table(outside, [["Server", (hit) => outsideLink(hit.service)], ...hitColumns()], { total: outside_count, first: 6 })),
  ];
}
