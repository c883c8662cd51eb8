import { get } from "../api";
import { Fragment, h } from "../dom";
import { count, rate } from "../format";
import { badge, card, csvButton, heading, MOST_ROWS, names, outsideLink, serviceLink, table, unknowns } from "../parts";
import { Viewer } from "./view";

const NAMES_IN_A_CELL = 3;

export const outsideView: Viewer = async () => {
  const { version, groups, group_count, unknowns: gaps } = await get("outside", { limit: MOST_ROWS });
  const some = (list: string[]) => list.length > 0 && <div>{names(list, String, NAMES_IN_A_CELL)}</div>;
  const body = (
    <>
      {heading("Outside", "Servers that the catalog lacks",
        <>Open one to see who is hit if it fails. The catalog's <code>outside</code> list gives them names.</>)}
      {card(count(group_count, "group"), csvButton("outside", { version }), table(groups, [
        ["Name", (group) => [outsideLink(group.name), group.named_by === "dns" && badge("reverse DNS")]],
        ["Calls", (group) => rate(group.calls_per_s, group.calls_range), "number"],
        ["Servers", (group) => [some(group.servers), some(group.dns_names)]],
        ["Callers", (group) => [names(group.callers, serviceLink, NAMES_IN_A_CELL), some(group.other_clients)]],
      ], { total: group_count, first: 25 }))}
      {unknowns(gaps)}
    </>
  );
  return { title: "Outside", version, body };
};
