// The rows of `ripplemap critical`.
import { Child, h } from "./dom";
import { known, number } from "./format";
import { link } from "./links";
import { badge, Column, joined, serviceLink } from "./parts";
import { Rank } from "./types";

/** Each has the name by which the API sorts it. */
export type RankColumns = Record<string, Column<Rank>>;

export const RANK_LEGEND = "Hits are the services whose calls lead there. Those shown to be waiting count twice in the rank.";

const singlePoint = (row: Rank) => row.single_point && badge("single point");

function figureColumns(scope: string): RankColumns {
  return {
    hit: ["Hits", (row) => <a href={link("blast-radius", { name: row.name, scope })} title="Who is hit?">{number(row.hit_count)}</a>, "number"],
    waiting: ["Waiting", (row) => number(row.waiting_count), "number"],
    "entry-points": ["Entry points", (row) => number(row.entry_point_count), "number"],
    users: ["Users' requests/s", (row) => row.words.users_per_s, "number"],
  };
}

export const SERVICE_COLUMNS: RankColumns = {
  name: ["Service", (row) => [serviceLink(row.name), row.entry_point && badge("entry point")]],
  ...figureColumns("service"),
  hosts: ["Runs on", (row) => [row.words.runs_on, " ", singlePoint(row)]],
};

export function moreServiceColumns(by: string): RankColumns {
  return {
    requests: ["Requests/s", (row) => known(row.requests_per_s), "number"],
    callers: ["Callers", (row) => number(row.caller_count), "number"],
    callees: ["Callees", (row) => number(row.callee_count), "number"],
    ...(by && { group: [by.replace("label:", ""), (row) => row.group] }),
  };
}

function onlyThere({ down, down_count }: Rank): Child {
  return [joined(down.map(serviceLink), ", "), down_count > down.length && ` and ${number(down_count - down.length)} more`];
}

/** The columns with no sort of their own have names that begin with "_". */
export function placeColumns(scope: "host" | "site"): RankColumns {
  return {
    name: [scope === "host" ? "Host" : "Site", (row) => <a href={link("blast-radius", { name: row.name, scope })}>{row.name}</a>],
    _down: ["Down", (row) => number(row.down_count), "number"],
    ...figureColumns(scope),
    _there: ["Runs only there", (row) => [onlyThere(row), " ", singlePoint(row)]],
  };
}
