import { get } from "../api";
import { Child, Fragment, h } from "../dom";
import { count, known, number } from "../format";
import { GAIN_MEANING, gainText } from "../gain";
import { link } from "../links";
import { badge, card, csvButton, heading, meter, MOST_ROWS, names, serviceLink, table, unknowns } from "../parts";
import { Answers } from "../types";
import { Viewer } from "./view";

/** Each arrow opens its edge's evidence. */
export function pathLinks(path: string[]): Child {
  const arrow = (from: string, to: string) => <a class="arrow" href={link("why", { from, to })} title="Open the evidence">→</a>;
  return path.map((name, i) => [i > 0 && arrow(path[i - 1], name), <bdi>{name}</bdi>]);
}

export function affectedCard(blast: Answers["blast-radius"]): HTMLElement {
  const { name, scope, version, waits_count, calls_count, seen_count } = blast;
  const others = blast.other_clients.map(({ client, owner }) => (owner ? `${owner} on ${client}` : client));
  const line = (tone: string, total: number, meaning: Child) =>
    total > 0 && <p class="more">{badge(tone)} {number(total)}: {meaning}</p>;
  const legend = [
    line("waits", waits_count, "proved to wait, end to end or at every step. A delay shows who waits, not who has a fallback."),
    line("calls", calls_count, "every call is proved, but not shown to be waited for. They may fail too."),
    line("seen", seen_count, "some call on the way is recorded, but not yet proved."),
  ];
  const doubts = [
    line("suspected", blast.suspect_count, ["traffic of unknown origin may be theirs. ", names(blast.suspects)]),
    line("other", blast.other_client_count, ["clients not known to be services. ", names(others, String)]),
  ];
  const measured = blast.affected.length > 0 &&
    <p class="more">A row is measured if an experiment followed the whole way, and possible if calls only chain there. {GAIN_MEANING}</p>;
  const unknownOnly = blast.affected.length === 0 && blast.suspect_count + blast.other_client_count > 0;
  return card("Blast radius", csvButton("blast-radius", { name, scope, version }), legend, measured, !unknownOnly && table(blast.affected, [
    ["Service", (hit) => serviceLink(hit.service)],
    ["Dependence", (hit) => [badge(hit.dependence), hit.stale && badge("stale")]],
    ["Basis", (hit) => badge(hit.basis)],
    ["Gain", gainText, "number"],
    ["Share of its requests that wait", (hit) => (hit.share === undefined ? "unknown" : meter(hit.share))],
    ["Requests that wait", (hit) => (hit.requests_per_s === undefined ? "unknown" : `${number(hit.requests_per_s)}/s`), "number"],
    ["Calls on the first step", (hit) => known(hit.calls_per_s, "/s"), "number"],
    ["Path", (hit) => [pathLinks(hit.path), hit.path_has_gaps && badge("unmapped steps")]],
  ], { total: waits_count + calls_count + seen_count }), doubts);
}

export const blastRadiusView: Viewer = async (params) => {
  const blast = await get("blast-radius", { name: params.get("name"), scope: params.get("scope"), limit: MOST_ROWS });
  const lost = table(blast.failed, [
    ["Service", (failed) => serviceLink(failed.service)],
    ["Share of its instances", (failed) => meter(failed.share)],
  ], { total: blast.failed_count });
  const partly = blast.failed_count - blast.down_count;
  const body = (
    <>
      {heading(`If this ${blast.scope} fails`, blast.name, blast.scope !== "service" &&
        `${count(blast.down_count, "service")} wholly down, and ${number(partly)} with some instances lost.`)}
      {card("Instances lost", null, lost)}
      {affectedCard(blast)}
      {unknowns(blast.unknowns)}
    </>
  );
  return { title: blast.name, version: blast.version, body };
};
