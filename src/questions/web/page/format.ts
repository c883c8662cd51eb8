import { Interval } from "./types";

const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
const NONE = "–";

export const number = (value: number) => (Math.abs(value) >= 100 ? WHOLE : THREE_DIGITS).format(value);
/** For a figure that the map leaves at 0 when it doesn't know. */
export const known = (value?: number, unit = "") => (value ? number(value) + unit : NONE);
/** The same, but with what its range tells. */
export function rate(value: number, { low, high }: Interval): string {
  if (value || high === 0) return known(value, "/s");
  return high !== undefined ? `${number(low)} to ${number(high)}/s` : low ? `at least ${number(low)}/s` : "?";
}
export const percent = (share?: number) => (share === undefined ? NONE : `${number(share * 100)}%`);
export const count = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const time = (at?: string) => (at ? TIME.format(new Date(at)) : NONE);
export const clip = (text: string, most: number) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);
