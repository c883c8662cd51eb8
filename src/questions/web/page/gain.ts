import { Gain } from "./types";

export const GAIN_MEANING = "The gain is the rise in mean latency for each millisecond of delay at the dependency.";

const HIGHEST_GAIN = 1000; // as in step_rates.h

/** With its interval, and marked as in words.h if that doesn't bear it out. Empty if there is none. */
export function gainText({ gain, gain_low = 0, gain_high }: Gain): string {
  const interval = gain_high === undefined || gain_high > HIGHEST_GAIN ? `at least ${gain_low.toFixed(2)}` : `${gain_low.toFixed(2)} to ${gain_high.toFixed(2)}`;
  return gain === undefined ? "" : `${gain_low < gain / 2 ? "~" : ""}${gain.toFixed(2)} (${interval})`;
}
