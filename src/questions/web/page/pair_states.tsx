import { get, post } from "./api";
import { h } from "./dom";
import { number } from "./format";
import { pathLinks } from "./hits";
import { link } from "./links";
import { action, badge, card, table } from "./parts";
import { Answers, PairState } from "./types";

const REFRESH_MS = 3000;

const isOpen = ({ state }: PairState) => state === "testing" || state === "blocked";

/** While the pair is open and the cluster runs, the card keeps itself up to date. */
export function stateCard(first: PairState, session: Answers["session"]): HTMLElement {
  const pair = { from: first.from, to: first.to };
  const text = <div aria-live="polite" />;
  const tone = <span />;
  let wasClicked = false;
  const ask = async () => {
    await post("ask-test", pair);
    wasClicked = true;
    await refresh();
  };
  const button = action("Test now", ask, { class: "primary", disabled: session.role !== "operator", title: "This needs the operator's token." });
  let shown = "";
  const show = (state: PairState) => {
    const comesFirst = isOpen(state) && (state.asked || wasClicked);
    button.hidden = !session.live || !isOpen(state);
    if (shown === (shown = JSON.stringify([state, comesFirst]))) return;
    tone.replaceChildren(badge(state.state));
    text.replaceChildren(
      <p>{state.summary} {state.remedy} {comesFirst && "It has first call on the budgets."}</p>,
      state.path.length > 2 ? <p class="more">Path: {pathLinks(state.path)}</p> : "",
    );
  };
  const refresh = async () => {
    const { state } = await get("why", pair);
    if (state) show(state);
  };
  const poll = () => setTimeout(() => {
    if (text.isConnected && !button.hidden) void refresh().catch(() => undefined).then(poll);
  }, REFRESH_MS);
  show(first);
  poll();
  return card(["Does it wait? ", tone], button, text);
}

export function pairCards({ pair_counts: counts, pair_obstacles, open_pairs }: Answers["coverage"]): HTMLElement[] {
  const count = (state: string) => counts[state] ?? 0;
  return [
    card("What blocks pairs", `${number(count("proved"))} are proved to wait, and ${number(count("no-wait"))} are shown not to.`, table(pair_obstacles, [
      ["Obstacle", (row) => row.name],
      ["Pairs", (row) => number(row.count), "number"],
      ["Such as", (row) => `${row.example}: ${row.reason}`],
      ["What to do", (row) => row.remedy],
    ])),
    card(`Open pairs (${number(count("blocked") + count("testing"))})`, null, table(open_pairs, [
      ["Pair", ({ from, to }) => <a href={link("why", { from, to })}>{from} → {to}</a>],
      ["State", (row) => row.summary],
    ], { total: count("blocked") + count("testing") })),
  ];
}
