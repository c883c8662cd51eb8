import { get } from "../api";
import { Child, Fragment, h } from "../dom";
import { known, number } from "../format";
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
  const { name, scope, version, measured_count, possible_count } = blast;
  const legend = (
    <p class="more">
      {badge("measured")} {number(measured_count)}: an experiment followed their requests here.{" "}
      {badge("possible")} {number(possible_count)}: edges chain here, but their requests may not.
    </p>
  );
  const suspects = blast.suspect_count > 0 && (
    <p class="more">
      {badge("suspected")} {number(blast.suspect_count)}: traffic that no edge explains may be theirs. {names(blast.suspects)}
    </p>
  );
  return card("Blast radius", csvButton("blast-radius", { name, scope, version }), legend, suspects, table(blast.affected, [
    ["Service", (hit) => serviceLink(hit.service)],
    ["Basis", (hit) => [badge(hit.basis), hit.stale && badge("stale")]],
    ["Share of its requests", (hit) => meter(hit.share)],
    ["Requests hit", (hit) => known(hit.requests_per_s, "/s"), "number"],
    ["Path", (hit) => [pathLinks(hit.path), hit.path_has_gaps && badge("unmapped steps")]],
  ], { total: measured_count + possible_count }));
}

export const blastRadiusView: Viewer = async (params) => {
  const blast = await get("blast-radius", { name: params.get("name"), scope: params.get("scope"), limit: MOST_ROWS });
  const lost = table([...blast.failed].sort((a, b) => b.share - a.share), [
    ["Service", (failed) => serviceLink(failed.service)],
    ["Share of its instances", (failed) => meter(failed.share)],
  ]);
  const body = (
    <>
      {heading(`If this ${blast.scope} fails`, blast.name)}
      {affectedCard(blast)}
      {card("Instances lost", null, lost)}
      {unknowns(blast.unknowns)}
    </>
  );
  return { title: blast.name, version: blast.version, body };
};
