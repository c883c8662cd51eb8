import { here, Params, toQuery } from "./links";
import { Answers } from "./types";

const TOKEN = "ripplemap.token";
const HIGHEST = "ripplemap.highest-version";
const UNVERSIONED = new Set(["session", "experiments"]);
const ALWAYS_NEWEST = new Set(["versions", "status"]);
/** Their parameters may be too long for an address. */
const LONG = new Set(["perimeter"]);
/** The page says so if these go unanswered, since it would otherwise show a pause that may not hold. */
const URGENT = new Set(["status", "experiments", "pause", "resume"]);
const PATIENCE_MS = 10000;

export class Failure extends Error {
  constructor(readonly status: number, message: string, readonly suggestions: string[]) {
    super(message);
  }
}

export const hasToken = () => localStorage.getItem(TOKEN) !== null;
export const token = () => localStorage.getItem(TOKEN) ?? "";

/** Another token may be for another cluster, whose versions have their own numbers. */
export function setToken(token: string | null): void {
  if (token !== localStorage.getItem(TOKEN)) localStorage.removeItem(HIGHEST);
  if (token === null) localStorage.removeItem(TOKEN);
  else localStorage.setItem(TOKEN, token);
}

async function send(path: string, params: Params, method = "GET"): Promise<Response> {
  const headers = { Authorization: `Bearer ${encodeURI(token())}` };
  const response = await (LONG.has(path)
    ? fetch(`api/v1/${path}`, { method: "POST", headers, body: new URLSearchParams(toQuery(params)) })
    : fetch(`api/v1/${path}?${toQuery(params)}`, { method, headers, signal: URGENT.has(path) ? AbortSignal.timeout(PATIENCE_MS) : null }));
  if (response.ok) return response;
  const failure = (await response.json().catch(() => ({}))) as { error?: string; suggestions?: string[] };
  throw new Failure(response.status, failure.error ?? response.statusText, failure.suggestions ?? []);
}

function withVersion(params: Params): Params {
  return { version: here().params.get("version"), min_version: localStorage.getItem(HIGHEST), ...params };
}

/** Asks about the version in the address, or else the newest, which may not be older than any seen before. */
export async function get<Path extends keyof Answers>(path: Path, params: Params = {}): Promise<Answers[Path]> {
  const versioned = withVersion(ALWAYS_NEWEST.has(path) ? { ...params, version: null } : params);
  const response = await send(path, UNVERSIONED.has(path) ? params : versioned);
  const answer = (await response.json()) as Answers[Path] & { version?: number };
  if ((answer.version ?? 0) > Number(localStorage.getItem(HIGHEST))) localStorage.setItem(HIGHEST, String(answer.version));
  return answer;
}

export const post = (path: "pause" | "resume" | "ask-test", params: Params) => send(path, params, "POST");

export const getText = async (path: string, params: Params) => (await send(path, withVersion(params))).text();

export async function download(path: string, params: Params, file: string): Promise<void> {
  const href = URL.createObjectURL(await (await send(path, withVersion(params))).blob());
  Object.assign(document.createElement("a"), { href, download: file }).click();
  URL.revokeObjectURL(href);
}
