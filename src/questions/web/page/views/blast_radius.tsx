import { get } from "../api";
import { declaredCard } from "../declared";
import { Child, Fragment, h } from "../dom";
import { count, known, number, rate } from "../format";
import { hitGraph } from "../hit_graph";
import { basisLegend, hitColumns, rowCount } from "../hits";
import { ask, link, relink } from "../links";
import { badge, card, Column, csvButton, heading, meter, MOST_ROWS, names, picker, serviceLink, summaryHeading, table, unknowns } from "../parts";
import { Answers, Hit } from "../types";
import { Viewer } from "./view";

type Blast = Answers["blast-radius"];

const EXTRAPOLATION = "The added times are an extrapolation from a few ms. Timeouts, retries and queues can make them far worse.";

const questionOf = ({ names: name, scope, version, slow_ms }: Blast) => ({ name, scope, version, slow: slow_ms && `${slow_ms}ms` });

export function affectedCard(blast: Blast, tools?: Child): HTMLElement {
  const others = [...new Set(blast.other_clients.map(({ client, owner }) => (owner ? `${owner} on ${client}` : client)))];
  const line = (tone: string, total: number, meaning: Child) =>
    total > 0 && <p class="more">{badge(tone)} {number(total)}: {meaning}</p>;
  const doubts = [
    line("perhaps", blast.suspect_count, ["traffic of unknown origin may be theirs. ", names(blast.suspects)]),
    line("optional", blast.optional_call_count, [blast.slow_ms ? "calls that the delay passes. " : "calls at which the failure stops. ",
      names(blast.optional_calls.map(({ from, to }) => `${from} → ${to}`), String)]),
    line("other", others.length + blast.other_client_count - blast.other_clients.length, ["clients not known to be services. ", names(others, String)]),
  ];
  const slower: Column<Hit>[] = blast.slow_ms ? [["Slower by", (hit) => hit.words.slower, "number"]] : [];
  const unknownOnly = blast.affected.length === 0 && blast.suspect_count + blast.other_client_count + blast.optional_call_count > 0;
  return card("Blast radius", [tools, csvButton("blast-radius", questionOf(blast))],
    basisLegend(blast), slower.length > 0 && <p class="more">{EXTRAPOLATION}</p>, hitGraph("Blast radius", blast.affected),
    !unknownOnly && table(blast.affected, [
      ["Service", (hit) => [serviceLink(hit.service), hit.entry_point && badge("entry point")]],
      ...hitColumns(...slower),
    ], { total: rowCount(blast) }), doubts);
}

function groupCard(blast: Blast): Child {
  const keys = blast.by ? blast.groupings : ["", ...blast.groupings];
  const choose = picker("By", keys.map((by) => [by, relink({ by })]), keys.indexOf(blast.by));
  return blast.groupings.length > 0 && card("Groups hit", [choose, blast.by && csvButton("blast-radius", { ...questionOf(blast), by: blast.by })],
    !blast.by ? <p class="empty">Choose a label to group by.</p> : table(blast.groups, [
      [blast.by, (group) => group.name || "no label"],
      [blast.slow_ms ? "Slow" : "Down", (group) => known(group.down_count), "number"],
      ["Measured", (group) => known(group.measured_count), "number"],
      ["Inferred", (group) => known(group.inferred_count), "number"],
      ["Requests hit", (group) => rate(group.requests_per_s, group.requests_range), "number"],
      ["Possible", (group) => known(group.possible_count), "number"],
      ["Possibly hit", (group) => rate(group.possible_per_s, group.possible_range), "number"],
    ], { total: blast.group_count }));
}

/** Spaces and commas part the names, but not within quotes. */
const namesIn = (text: string) => [...text.matchAll(/"([^"]+)"|[^\s,]+/g)].map(([word, quoted]) => quoted ?? word);
const typed = (name: string) => (/[\s,]/.test(name) ? `"${name}"` : name);

export function questionForm(params: URLSearchParams): HTMLElement {
  const submit = (event: Event) => {
    event.preventDefault();
    const fields = new FormData(event.target as HTMLFormElement);
    const text = (name: string) => (fields.get(name) as string).trim();
    const name = namesIn(text("name"));
    const scope = name.join() === params.getAll("name").join() ? params.get("scope") : null;
    ask(link("blast-radius", { name, scope, slow: text("slow").replace(/ /g, "") || null, by: params.get("by") }));
  };
  return (
    <form class="card fields" onsubmit={submit}>
      <label class="wide">
        Services, hosts, sites, labels (KEY=VALUE) or outside servers, with spaces between them
        <input name="name" value={params.getAll("name").map(typed).join(" ")} required />
      </label>
      <label>Only slower, by <input name="slow" size="7" placeholder="50ms" value={params.get("slow") ?? ""} /></label>
      <button class="primary">Who is hit?</button>
    </form>
  );
}

export const blastRadiusView: Viewer = async (params) => {
  if (!params.has("name")) return { title: "Blast radius", body: <>{heading("Blast radius", "What if it fails?")}{questionForm(params)}</> };
  const blast = await get("blast-radius", {
    name: params.getAll("name"), scope: params.get("scope"), by: params.get("by"), slow: params.get("slow"), limit: MOST_ROWS,
  });
  const lost = table(blast.failed, [
    ["Service", (failed) => [serviceLink(failed.service), failed.entry_point && badge("entry point")]],
    ["Share of its instances", (failed) => meter(failed.share)],
  ], { total: blast.failed_count });
  const losses = !blast.slow_ms &&
    `${count(blast.down_count, "service")} wholly down, and ${number(blast.failed_count - blast.down_count)} with some instances lost.`;
  const site = blast.site && <a href={relink({ name: blast.site, scope: "site" })}>What if all of {blast.site} does?</a>;
  const body = (
    <>
      {summaryHeading("Blast radius", blast.name, blast.summary, site)}
      {questionForm(params)}
      {affectedCard(blast)}
      {declaredCard("Optional calls, as the catalog declares", blast.optional_calls, blast.optional_call_count)}
      <div class="columns">
        {groupCard(blast)}
        {blast.failed_count > 0 && card(blast.slow_ms ? "Slow instances" : "Instances lost", <span class="more">{losses}</span>, lost)}
      </div>
      {unknowns(blast.unknowns)}
    </>
  );
  return { title: blast.name, version: blast.version, body };
};
