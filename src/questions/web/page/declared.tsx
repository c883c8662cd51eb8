import { Child, h } from "./dom";
import { link } from "./links";
import { badge, card, serviceLink, table } from "./parts";
import { Declaration } from "./types";

/** Calls that the catalog declares. */
export function declaredCard(title: string, calls: Declaration[], total: number): Child {
  return total > 0 && card(title, null, table(calls, [
    ["From", (call) => serviceLink(call.from)],
    ["To", (call) => [serviceLink(call.to), call.optional && badge("optional")]],
    ["Note", (call) => call.note],
    ["But", ({ from, to, contradiction }) => contradiction && <a class="error" href={link("why", { from, to })}>{contradiction}</a>],
  ], { total }));
}
