import { get } from "../api";
import { Child, Fragment, h } from "../dom";
import { number, time } from "../format";
import { pathLinks } from "../hits";
import { ask, link } from "../links";
import { badge, card, csvButton, serviceLink, summaryHeading, table } from "../parts";
import { Viewer } from "./view";

interface Evidence { from: string; to: string; change: string; basis: string; text: string }
interface Cause { service: string; change: string; since: string; affected_count: number; path: string[]; evidence: Evidence[]; own_evidence_count: number }
export interface Causes { version: number; summary: string[]; causes: Cause[]; cause_count: number; notes: string[] }

const ROWS = 100;
const CAUSES_SHOWN = 5;

/** The first line, and the others on request. */
export function notesCard([first, ...rest]: string[]): HTMLElement {
  return (
    <section class="card unknowns">
      <details><summary>{first}</summary><ul>{rest.map((note) => <li>{note}</li>)}</ul></details>
    </section>
  );
}

function evidenceCard(cause: Cause): Child {
  return card(["Evidence for ", cause.service], null, table(cause.evidence, [
    ["From", (edge) => (edge.from ? serviceLink(edge.from) : "(other clients)")],
    ["To", (edge) => serviceLink(edge.to)],
    ["Change", (edge) => badge(edge.change)],
    ["Wait", (edge) => edge.basis],
    ["Evidence", (edge) => edge.text],
  ], { first: cause.own_evidence_count }));
}

function form(service: string): HTMLElement {
  const submit = (event: Event) => {
    event.preventDefault();
    ask(link("cause", { service: (new FormData(event.target as HTMLFormElement).get("service") as string).trim() || null }));
  };
  return (
    <form class="card fields" onsubmit={submit}>
      <label class="wide">Only what this service may wait for <input name="service" value={service} /></label>
      <button class="primary">Look again</button>
    </form>
  );
}

export const causeView: Viewer = async (params) => {
  const service = params.get("service") ?? "";
  const { version, summary, causes, cause_count, notes } = await get("cause", { service, limit: ROWS });
  const body = (
    <>
      {summaryHeading("Cause", service || "All services", summary)}
      {form(service)}
      {causes.length > 0 && card("Causes, the likeliest first", csvButton("cause", { service }), table(causes, [
        ["Cause", (cause) => serviceLink(cause.service)],
        ["Change", (cause) => badge(cause.change)],
        ["Since", (cause) => time(cause.since)],
        ["Affected", (cause) => number(cause.affected_count), "number"],
        ["Path", (cause) => pathLinks(cause.path)],
      ], { total: cause_count }))}
      {causes.slice(0, CAUSES_SHOWN).map(evidenceCard)}
      {notesCard(notes)}
    </>
  );
  return { title: "Cause", version, body };
};
