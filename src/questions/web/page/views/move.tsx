import { get } from "../api";
import { Fragment, h } from "../dom";
import { known, number } from "../format";
import { ask, link } from "../links";
import { card, csvButton, heading, MOST_ROWS, serviceLink, summaryHeading, table } from "../parts";
import { notesCard } from "./cause";
import { Viewer } from "./view";

interface Loss { text: string }
export interface Move {
  version: number; summary: string[]; notes: string[]; entry_count: number; crossing_count: number;
  entries: { service: string; requests_per_s: number; loss: Loss }[];
  crossings: { from: string; to: string; round_trips_per_s?: number; round_trips_per_call?: number; basis: string }[];
  companions: { service: string; loss: Loss }[];
}

const figure = (value?: number) => (value === undefined ? "?" : number(value));

export function moveForm(params: URLSearchParams): HTMLElement {
  const submit = (event: Event) => {
    event.preventDefault();
    const fields = new FormData(event.target as HTMLFormElement);
    const name = (fields.get("name") as string).split("\n").map((line) => line.trim()).filter(Boolean);
    ask(link("move", { name, rtt: (fields.get("rtt") as string).replace(/ /g, "") }));
  };
  return (
    <form class="card fields" onsubmit={submit}>
      <label class="wide">The services that move, one on each line<textarea name="name" rows="3" required>{params.getAll("name").join("\n")}</textarea></label>
      <label>What a round trip gains<input name="rtt" value={params.get("rtt") ?? "20ms"} required /></label>
      <button class="primary">Plan</button>
    </form>
  );
}

export const moveView: Viewer = async (params) => {
  const question = { name: params.getAll("name"), rtt: params.get("rtt") ?? "20ms" };
  if (question.name.length === 0) return { title: "Move", body: <>{heading("Move", "What if some services move away?")}{moveForm(params)}</> };
  const move = await get("move", { ...question, limit: MOST_ROWS });
  const body = (
    <>
      {summaryHeading("Move", question.name.join(", "), move.summary)}
      {moveForm(params)}
      {move.entries.length > 0 && card("Entry points", csvButton("move", question), table(move.entries, [
        ["Service", (entry) => serviceLink(entry.service)],
        ["Requests", (entry) => known(entry.requests_per_s, "/s"), "number"],
        ["Each loses", (entry) => entry.loss.text, "number"],
      ], { total: move.entry_count }))}
      {move.crossings.length > 0 && card("Calls that cross", null, table(move.crossings, [
        ["From", (call) => serviceLink(call.from)],
        ["To", (call) => serviceLink(call.to)],
        ["Round trips a second", (call) => figure(call.round_trips_per_s), "number"],
        ["For each call", (call) => figure(call.round_trips_per_call), "number"],
        ["Wait", (call) => call.basis],
      ], { total: move.crossing_count }))}
      {move.companions.length > 0 && card("If these move too, one after another", null, table(move.companions, [
        ["Service", (companion) => serviceLink(companion.service)],
        [`${move.entries[0].service} then loses`, (companion) => companion.loss.text, "number"],
      ]))}
      {notesCard(move.notes)}
    </>
  );
  return { title: "Move", version: move.version, body };
};
