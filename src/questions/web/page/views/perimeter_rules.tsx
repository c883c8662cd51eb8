// The controls that choose a perimeter, decide its doubts, and get and try its rules.
import { download, get, getText } from "../api";
import { Child, Fragment, h } from "../dom";
import { count, number } from "../format";
import { ask, Params, relink } from "../links";
import { action, card, csvButton, saveButton, table } from "../parts";
import { Answers } from "../types";

type Named = Params & { name: string };

/** Each has a field with one value on a line. */
const LISTS = { service: "Services", label: "Labels, as KEY=VALUE", around: "The communities of", allow: "Reviewed list" };
const WORDS = { allow_doubts: "Allow the doubts", deny_doubts: "Deny the doubts", container_link: "Container links" };
const RISKS = ["silent", "leaks", "containers", "unlisted", "cluster", "nodes", "plugin", "labels", "young"];
/** The controls that stand for the command's options, which warnings and refusals name. */
const CONTROLS: Record<string, string> = {
  ...WORDS, accept: "Accept the risks", allow: LISTS.allow, name: "Name", strict: "Cut all…", "format review": "List to review",
};
const inPageTerms = (text: string) =>
  text.replace(/--(format review|[a-z-]+)/g, (flag, name: string) => (name.replace("-", "_") in CONTROLS ? `“${CONTROLS[name.replace("-", "_")]}”` : flag));
const FLAGS = { strict: "Cut all that is neither proved nor reviewed", egress: "Also limit what they may call" };

export function questionIn(params: URLSearchParams): Params {
  return Object.fromEntries(["accept", ...Object.keys({ ...LISTS, ...WORDS, ...FLAGS })].map((name) => [name, params.getAll(name)]));
}

/** What the form has now, drawn or not. */
function choicesIn(form: HTMLFormElement): Record<string, string[]> {
  const fields = new FormData(form);
  const values = (between: RegExp) => (name: string) =>
    [name, (fields.getAll(name) as string[]).join("\n").split(between).map((text) => text.trim()).filter(Boolean)] as const;
  const words = ["name", "accept", ...Object.keys({ ...WORDS, ...FLAGS })];
  return Object.fromEntries([...Object.keys(LISTS).map(values(/\n/)), ...words.map(values(/[\s,]/))]);
}

function add(name: string, value: string): void {
  const choices = choicesIn(document.querySelector<HTMLFormElement>("form.choices")!);
  ask(relink({ ...choices, [name]: [...choices[name], value] }));
}

export function choiceCard(params: URLSearchParams, suggestedName = ""): HTMLElement {
  const submit = (event: Event) => {
    event.preventDefault();
    ask(relink(choicesIn(event.target as HTMLFormElement)));
  };
  const edit = (event: Event) => {
    const form = event.currentTarget as HTMLFormElement;
    form.classList.add("edited");
    document.querySelector("pre.rules")?.replaceChildren();
    if ((event.target as HTMLInputElement).type === "checkbox") form.requestSubmit();
  };
  return card("What is inside, and who is admitted", null,
    <form class="choices" onsubmit={submit} oninput={edit}>
      <div class="fields">
        {Object.entries(LISTS).map(([name, text]) => (
          <label class="wide">{text}<textarea name={name} rows={3} placeholder="One on each line">{params.getAll(name).join("\n")}</textarea></label>
        ))}
      </div>
      <div class="fields">
        <label>Name <input name="name" value={params.get("name") ?? ""} placeholder={suggestedName} /></label>
        {Object.entries(WORDS).map(([name, text]) => <label>{text} <input name={name} value={params.getAll(name).join(", ")} /></label>)}
      </div>
      <div class="fields">
        {CONTROLS.accept}
        {RISKS.map((risk) => (
          <label><input type="checkbox" name="accept" value={risk} checked={params.getAll("accept").some((word) => word === risk || word === "all")} /> {risk}</label>
        ))}
      </div>
      <div class="fields">
        {Object.entries(FLAGS).map(([name, text]) => (
          <label><input type="checkbox" name={name} value="true" checked={params.get(name) === "true"} /> {text}</label>
        ))}
        <button class="primary">Draw it</button>
      </div>
    </form>);
}

/** They add a line to the reviewed list. */
export function decideButtons(line: string): Child {
  return <><button onclick={() => add("allow", line)}>Allow</button> <button onclick={() => add("allow", `deny ${line}`)}>Deny</button></>;
}

export function doubtsCard({ unproven, undecided_count }: Answers["perimeter"]): HTMLElement {
  const reasons = new Set(unproven.filter((row) => row.undecided).map((row) => row.cause));
  return card(`${count(undecided_count, "channel")} in doubt`, null,
    <p>The records don't settle whether these are calls. Decide each in the list below, or all that have one reason here.</p>,
    [...reasons].map((reason) => (
      <p>
        <button onclick={() => add("allow_doubts", reason)}>Allow all {reason}</button>{" "}
        <button onclick={() => add("deny_doubts", reason)}>Deny all {reason}</button>
      </p>
    )));
}

function refuse(failure: Error): never {
  throw new Error(inPageTerms(failure.message));
}

export function rulesCard(question: Named, { hosts, warnings, blocked_count }: Answers["perimeter"], ...notes: Child[]): HTMLElement {
  const { name } = question;
  const kinds: [text: string, params: Params, file: string][] = [
    ...hosts.map((host): typeof kinds[0] => [`nftables for ${host}`, { format: "nftables", host }, `${name}.${host}.nft`]),
    ["nftables for all its hosts", { format: "nftables" }, `${name}.nft`],
    ["Kubernetes policies", { format: "kubernetes" }, `${name}.yaml`],
  ];
  const kind = (<select aria-label="Rules">{kinds.map(([text]) => <option>{text}</option>)}</select>) as HTMLSelectElement;
  const trial = (<input type="checkbox" name="trial" />) as HTMLInputElement;
  const shown = <pre class="rules" />;
  const chosen = () => {
    if (document.querySelector("form.edited")) throw new Error("The choices above have changed. Press “Draw it” first. ");
    return { ...question, ...kinds[kind.selectedIndex][1], trial: String(trial.checked) };
  };
  const view = async () => {
    shown.replaceChildren();
    const asked = chosen();
    const text = await getText("perimeter", asked).catch(refuse);
    if (JSON.stringify(asked) === JSON.stringify(chosen())) shown.textContent = text;
  };
  const file = () => kinds[kind.selectedIndex][2].replace(name, trial.checked ? `${name}_trial` : name);
  const lists = [csvButton("perimeter", question), saveButton("List to review", "perimeter", { ...question, format: "review" }, `${name}.txt`)];
  return card("Rules", lists,
    <p>They are named <code>{name}</code>, and replace only rules of that name.</p>,
    blocked_count > 0 && <p class="error">These rules may cut {count(blocked_count, "channel")} that no edge proves. They are listed below.</p>,
    warnings.map((warning) => <p>{inPageTerms(warning)}</p>),
    notes,
    <div class="fields" onchange={() => shown.replaceChildren()}>
      {kind}
      <label>{trial} A trial, which only notes whom it would refuse</label>
      {action("View", view)}
      {action("Download", async () => download("perimeter", chosen(), file()).catch(refuse))}
    </div>,
    shown);
}

export function trialCard(question: Named): HTMLElement {
  const listing = (<textarea name="noted" rows={3} />) as HTMLTextAreaElement;
  const result = <div />;
  const read = async () => {
    const { trial, warnings } = await get("perimeter", { ...question, noted: listing.value, limit: 0 });
    const noted = trial?.noted ?? [];
    result.replaceChildren(...warnings.map((warning) => <p>{warning}</p>), noted.length === 0 ? <p>The trial has noted nobody.</p> : table(noted, [
      ["On", (row) => row.host],
      ["From", (row) => row.client || row.client_address],
      ["To", (row) => `${row.service || row.server_address} port ${row.port}`],
      ["Packets", (row) => number(Number(row.packets)), "number"],
      ["Line that allows it", (row) => <code>{row.line}</code>],
    ]));
  };
  return card("Whom a trial has noted", null,
    <div class="fields">
      <label class="wide">What <code>nft list ruleset</code> prints on its hosts{listing}</label>
      {action("Read", read)}
    </div>,
    result);
}
