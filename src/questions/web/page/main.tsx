// The page's frame: sign-in, navigation, and the view that the address names.
import { Failure, get, hasToken, setToken, token } from "./api";
import { Child, Fragment, h } from "./dom";
import { here, link, relink } from "./links";
import { action, heading, joined } from "./parts";
import { enterView, leaveView } from "./place";
import { searchBox } from "./search";
import { blastRadiusView, questionForm } from "./views/blast_radius";
import { causeView } from "./views/cause";
import { changesView } from "./views/changes";
import { coverageView } from "./views/coverage";
import { criticalView } from "./views/critical";
import { experimentsView } from "./views/experiments";
import { healthView } from "./views/health";
import { moveForm, moveView } from "./views/move";
import { outsideView } from "./views/outside";
import { overviewView } from "./views/overview";
import { perimeterView } from "./views/perimeter";
import { serviceView } from "./views/service";
import { View, Viewer } from "./views/view";
import { whyView } from "./views/why";

const VIEWS = new Map<string, Viewer>([
  ["", overviewView],
  ["critical", criticalView],
  ["service", serviceView],
  ["blast-radius", blastRadiusView],
  ["move", moveView],
  ["health", healthView],
  ["cause", causeView],
  ["outside", outsideView],
  ["why", whyView],
  ["changes", changesView],
  ["coverage", coverageView],
  ["perimeter", perimeterView],
  ["experiments", experimentsView],
]);
const TABS = {
  "": "Overview", critical: "Ranking", "blast-radius": "What if", move: "Move", health: "Health", cause: "Cause",
  outside: "Outside", changes: "Changes", coverage: "Coverage", perimeter: "Perimeters", experiments: "Experiments",
};

const RETRY_MS = 3000;
/** A token, and perhaps the view to open with it. */
const INVITATION = /^#token=([^&]+)(?:&(\/.*))?$/;

const main = document.querySelector("main")!;
const nav = <nav />;
let renders = 0;

function useToken(token: string | null): void {
  setToken(token);
  void render();
}

function signIn(refused: boolean): View {
  const input = (<input type="password" aria-label="Token" autocomplete="current-password" required />) as HTMLInputElement;
  const submit = (event: Event) => {
    event.preventDefault();
    useToken(input.value.trim().replace(/^.*#token=|&\/.*/g, ""));
  };
  const body = (
    <form class="card sign-in" onsubmit={submit}>
      <h1>Sign in</h1>
      <p>Paste the cluster's <code>reader.token</code>, or <code>operator.token</code> to pause experiments too.</p>
      <p>For a saved map, paste the link that <code>ripplemap web</code> printed.</p>
      {refused && <p class="error" role="alert">That token isn't valid here.</p>}
      {input}
      <button class="primary">Sign in</button>
    </form>
  );
  return { title: "Sign in", body };
}

function failureView(error: Error): View {
  if (error instanceof Failure && error.status === 401) return signIn(true);
  // A cluster that is choosing a leader, or a server that is restarting, will answer soon.
  if (!(error instanceof Failure) || error.status === 503) {
    const ticket = renders;
    setTimeout(() => ticket === renders && void render(), RETRY_MS);
  }
  const { view, params } = here();
  const suggestions = error instanceof Failure && params.has("name") ? error.suggestions : [];
  const asked = params.getAll("name");
  const misspelt = asked.find((name) => error.message.includes(`"${name}"`)) ?? asked[0];
  const corrected = (name: string) => relink({ name: asked.map((one) => (one === misspelt ? name : one)) });
  const offer = suggestions.length > 0 && <>Open {joined(suggestions.map((name) => <a href={corrected(name)}>{name}</a>), " or ")}.</>;
  const message = error instanceof Failure ? error.message : `no answer from the server (${error.message})`;
  const newest = params.has("version") && <a href={relink({ version: null })}>Go to the newest version</a>;
  const notice = heading("No answer", message, offer || <button onclick={render}>Try again</button>, newest);
  return { title: "No answer", body: <>{notice}{view === "blast-radius" && questionForm(params)}{view === "move" && moveForm(params)}</> };
}

function versionChip(version?: number): Child {
  if (version === undefined) return null;
  return here().params.has("version")
    ? <a class="chip pinned" href={relink({ version: null })} title="Go to the newest version">v{version} pinned</a>
    : <a class="chip" href={relink({ version })} title="Pin links to this version">v{version}</a>;
}

/** A saved map has no token but this one, which can only read it. A cluster's tokens stay out of links. */
async function copyLink(): Promise<void> {
  const { live } = await get("session");
  const view = location.hash.slice(1) || "/";
  await navigator.clipboard.writeText(new URL(live ? `#${view}` : `#token=${token()}&${view}`, location.href).href);
}

async function render(): Promise<void> {
  const invitation = INVITATION.exec(location.hash);
  if (invitation) {
    setToken(invitation[1]);
    history.replaceState(null, "", `#${invitation[2] ?? "/"}`);
  }
  const ticket = ++renders;
  const { view, params } = here();
  main.setAttribute("aria-busy", "true");
  leaveView();
  const shown = hasToken() ? await (VIEWS.get(view) ?? overviewView)(params).catch(failureView) : signIn(false);
  if (ticket !== renders) return;
  document.title = `${shown.title} · Ripplemap`;
  nav.replaceChildren(
    <>
      {Object.entries(TABS).map(([tab, name]) => <a href={link(tab)} aria-current={tab === view && "page"}>{name}</a>)}
      {versionChip(shown.version)}
      {hasToken() && action("Copy link", copyLink, { class: "text" }, "Link copied")}
      {hasToken() && <button class="text" onclick={() => useToken(null)}>Sign out</button>}
    </>,
  );
  main.replaceChildren(shown.body);
  if (params.has("instead_of")) main.prepend(<p class="error" role="alert">Nothing is named “{params.get("instead_of")}”. This is the nearest name.</p>);
  enterView(main.dataset.title !== shown.title || params.has("name") || params.has("from"));
  main.dataset.title = shown.title;
  main.setAttribute("aria-busy", "false");
}

document.querySelector("header")!.append(<a class="brand" href="#/"><img src="icon.svg" alt="" />Ripplemap</a>, searchBox(), nav);
addEventListener("hashchange", () => void render());
void render();
