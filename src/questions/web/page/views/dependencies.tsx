import { Child } from "../dom";
import { hitGraph } from "../hit_graph";
import { basisLegend, hitColumns, rowCount } from "../hits";
import { card, csvButton, outsideLink, serviceLink, table } from "../parts";
import { Answers } from "../types";

const OUTSIDE_DRAWN = 3;

export function dependencyCards(answer: Answers["dependencies"]): Child {
  const { dependencies, outside, outside_count } = answer;
  return [
    rowCount(answer) + outside_count > 0 && card("Depends on", csvButton("dependencies", { name: answer.service, version: answer.version }),
      basisLegend(answer), hitGraph("Dependencies", [...outside.slice(0, OUTSIDE_DRAWN), ...dependencies], true),
      dependencies.length > 0 && table(dependencies, [["Service", (hit) => serviceLink(hit.service)], ...hitColumns()], { total: rowCount(answer) })),
    outside_count > 0 && card("Outside servers that it may depend on", null,
      table(outside, [["Server", (hit) => outsideLink(hit.service)], ...hitColumns()], { total: outside_count, first: 6 })),
  ];
}
