import { Failure, get, post } from "../api";
import { Fragment, h } from "../dom";
import { known, number } from "../format";
import { action, badge, card, figures, heading, meter, serviceLink, table } from "../parts";
import { Answers } from "../types";
import { Viewer } from "./view";

const REFRESH_MS = 2000;
const DOUBLE_CLICK_MS = 1500;
const ROWS = 100;
const CONFLICT = 409;
const OUTDATED = "Your click was not applied, as the settings had changed. Click again if you still want it.";

type Experiment = Answers["experiments"]["experiments"][0];

let pausedAt = -Infinity;

function budgetUse({ holds_per_s, requests_per_s, budget_ppm }: Experiment): number {
  return holds_per_s / ((requests_per_s * budget_ppm) / 1e6) || 0;
}

function experimentTable(experiments: Experiment[]): HTMLElement {
  return table([...experiments].sort((a, b) => budgetUse(b) - budgetUse(a)), [
    ["Service", (row) => serviceLink(row.service)],
    ["State", (row) => [badge(row.state), row.reason]],
    ["Open questions", (row) => number(row.open_questions), "number"],
    ["Requests", (row) => known(row.requests_per_s, "/s"), "number"],
    ["Holds", (row) => known(row.holds_per_s, "/s"), "number"],
    ["Budget used", (row) => meter(budgetUse(row))],
  ], { first: ROWS });
}

async function snapshot(mayOperate: boolean, refresh: (notice?: string) => Promise<void>): Promise<HTMLElement> {
  // Only a leader lists the experiments. The problems and the Pause button matter most when there is none.
  const listing = get("experiments").then((answer) => answer.experiments, (failure: Failure) => failure);
  const [status, listed] = await Promise.all([get("status"), listing]);
  const experiments = Array.isArray(listed) ? listed : [];
  const paused = status.policy?.paused ?? false;
  const sum = (of: (row: Experiment) => number) => (Array.isArray(listed) ? number(listed.reduce((total, row) => total + of(row), 0)) : "?");
  // A click is for the settings that are shown, so however late it arrives, it undoes no other change.
  const change = async () => {
    if (!paused) pausedAt = performance.now();
    else if (performance.now() < pausedAt + DOUBLE_CLICK_MS) return;
    await post(paused ? "resume" : "pause", { revision: status.settings_revision })
      .then(() => refresh(), (failure: Failure) => refresh(failure.status === CONFLICT ? OUTDATED : `Your click was not confirmed: ${failure.message}`));
  };
  const toggle = action(paused ? "Resume experiments" : "Pause all experiments", change,
    { class: paused ? "primary" : "danger", disabled: !mayOperate || (paused && status.settings_revision === undefined) });
  return (
    <>
      {heading("Experiments", paused ? "Paused" : "Running", [toggle, !mayOperate && " This needs the operator's token."])}
      {figures(
        ["Services under test", sum((row) => Number(row.state === "running"))],
        ["Open questions", sum((row) => row.open_questions)],
        ["Holds a second", sum((row) => row.holds_per_s)],
        ["Holds over 5 ms", number(status.overruns)],
      )}
      {status.problems.length > 0 && card("Problems", null, table(status.problems, [["Where", (p) => p.subject], ["What", (p) => p.reason]]))}
      {card("By service", <span class="more">Rates are recent averages.</span>,
        Array.isArray(listed) ? experimentTable(experiments) : <p class="error">{listed.message}</p>)}
    </>
  );
}

export const experimentsView: Viewer = async () => {
  const session = await get("session");
  if (!session.live) return { title: "Experiments", body: heading("Experiments", "This is a saved map", "Only a cluster runs experiments.") };
  const warning = <p class="error" role="alert" />;
  const body = <div class="stack" />;
  const notice = <p class="error" role="alert" />;
  const refresh = async (text = "", polled = false) => {
    if (!polled) notice.textContent = text;
    if (text) body.prepend(notice);
    const fresh = await snapshot(session.role === "operator", refresh);
    // A redraw would take the keyboard's place away, and fold a table that has been opened.
    const inUse = body.querySelector(":focus-visible, :active") || body.querySelectorAll("tbody tr").length > 2 * ROWS;
    const state = (view: HTMLElement) => view.querySelector("h1")?.textContent;
    warning.remove();
    if (polled && state(fresh) !== state(body)) notice.textContent = "";
    if (!polled || !inUse || state(fresh) !== state(body)) body.replaceChildren(...(notice.textContent ? [notice] : []), fresh);
  };
  const poll = async () => {
    if (!body.isConnected) return;
    await refresh("", true).catch((failure: Error) => {
      warning.textContent = `These figures are out of date: ${failure.message}`;
      body.prepend(warning);
    });
    pollLater();
  };
  const pollLater = () => setTimeout(() => void poll(), REFRESH_MS);
  await refresh();
  pollLater();
  return { title: "Experiments", body };
};
