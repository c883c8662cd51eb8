import { Child, h } from "../dom";
import { pathLinks } from "../hits";
import { badge, card, csvButton, names, table } from "../parts";
import { Answers } from "../types";

function verdict(rule: Answers["check"]["rules"][0]): Child {
  const pairs = [...rule.breaches, ...rule.doubts];
  return [
    <p>{badge(rule.verdict)} <strong>{rule.name}</strong> {rule.problem}</p>,
    rule.gaps.length > 0 && <p class="more">{names(rule.gaps.map((gap) => gap.replace(/\.$/, "")), String, 3)}</p>,
    pairs.length > 0 && table(pairs, [
      ["From", (pair) => pair.from],
      ["To", (pair) => pair.to],
      ["Basis", (pair) => badge(pair.basis)],
      ["Path", (pair) => pathLinks(pair.path)],
    ], { total: rule.breach_count + rule.doubt_count, first: 5 }),
  ];
}

export function rulesCard({ rules, notes, version }: Answers["check"]): HTMLElement {
  return card("What should never happen", rules.length > 0 && csvButton("check", { version }),
    rules.length === 0 ? <p class="empty">The catalog has no rules. They go in its <code>never</code> list.</p>
      : [rules.map(verdict), notes.map((note) => <p class="more">{note}</p>)]);
}
