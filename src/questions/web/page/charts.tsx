// The pictures of one test's evidence.
import { AxisDomain, AxisScale, axisBottom, axisLeft } from "d3-axis";
import { ScaleLinear, scaleLinear, scaleTime } from "d3-scale";
import { select } from "d3-selection";
import { curveStepBefore, line } from "d3-shape";
import { Child, h, Point } from "./dom";
import { count } from "./format";
import { Test } from "./types";

const BOX = { width: 560, height: 250, left: 48, right: 16, top: 12, bottom: 40 };
const FEWEST_SLOTS = 5;
const X_RANGE = [BOX.left, BOX.width - BOX.right];

type Scale = ScaleLinear<number, number>;
type Series = [name: string, path: string | null];

const group = (node: Element) => select(node as SVGGElement);

function verticalScale(values: number[]): Scale {
  return scaleLinear([Math.min(0, ...values), Math.max(...values) || 1], [BOX.height - BOX.bottom, BOX.top]).nice();
}

function chart<X extends AxisDomain>(
  title: string, unit: string, x: AxisScale<X>, y: Scale, series: Series[], ...extra: Child[]
): HTMLElement {
  const bottom = <g class="axis" transform={`translate(0,${BOX.height - BOX.bottom})`} />;
  const left = <g class="axis" transform={`translate(${BOX.left},0)`} />;
  group(bottom).call(axisBottom(x).ticks(6).tickSizeOuter(0));
  group(left).call(axisLeft(y).ticks(5).tickSize(X_RANGE[0] - X_RANGE[1]));
  return (
    <figure>
      <figcaption>{title}{series.map(([name]) => <span class={`key ${name}`}>{name}</span>)}</figcaption>
      <svg class="chart" viewBox={`0 0 ${BOX.width} ${BOX.height}`} role="img" aria-label={title}>
        {left}{bottom}
        {series.map(([name, d]) => <path class={`series ${name}`} d={d} />)}
        {extra}
        <text x={(X_RANGE[0] + X_RANGE[1]) / 2} y={BOX.height - 4}>{unit}</text>
      </svg>
    </figure>
  );
}

/** `edges` are those of the bins, and so one more than each series has heights. */
function histogram(title: string, unit: string, edges: number[], series: Record<string, number[]>): HTMLElement {
  const x = scaleLinear([edges[0], edges[edges.length - 1]], X_RANGE);
  const y = verticalScale(Object.values(series).flat());
  const steps = (heights: number[]) =>
    line().curve(curveStepBefore)([0, ...heights, 0].map((v, i): Point => [x(edges[i] ?? edges[i - 1]), y(v)]));
  return chart(title, unit, x, y, Object.entries(series).map(([name, heights]) => [name, steps(heights)]));
}

export function timingChart({ timing }: Test): Child {
  if (!timing?.lag_ms.length || ![...timing.marked, ...timing.sham].some(Boolean)) return null;
  const lags = timing.lag_ms;
  const edges = [Math.min(0, 2 * lags[0] - (lags[1] ?? lags[0])), ...lags];
  // Bins may differ in width, so the height is a density.
  const density = (counts: number[]) => counts.map((n, i) => n / (edges[i + 1] - edges[i] || 1));
  return histogram("What follows a trial (per trial and ms)", "ms after the trial: held if marked, let through if sham", edges,
    { sham: density(timing.sham), marked: density(timing.marked) });
}

export function slotChart({ slot_times: times, from, to }: Test): Child {
  if (!times || times.excess_ms.length < 2) return null;
  const sum = (counts: number[]) => counts.reduce((total, n) => total + n, 0);
  const [marked, unmarked] = [sum(times.marked), sum(times.unmarked)];
  const basis = `${count(marked, "marked slot")} and ${count(unmarked, "unmarked slot")}`;
  if (Math.min(marked, unmarked) < FEWEST_SLOTS) {
    return <p class="more">Its gain has {basis} so far, which are too few to plot. The proof doesn't rest on them.</p>;
  }
  const half = (times.excess_ms[1] - times.excess_ms[0]) / 2;
  const edges = [times.excess_ms[0] - half, ...times.excess_ms.map((middle) => middle + half)];
  // Few slots are marked, so each series is scaled by its own total.
  const percents = (counts: number[], total: number) => counts.map((n) => (100 * n) / total);
  return histogram(`Latency of ${from} while ${to} was held (% of ${basis})`, "ms longer than usual, on average in a slot", edges,
    { unmarked: percents(times.unmarked, unmarked), marked: percents(times.marked, marked) });
}

export function progressChart({ progress, threshold }: Test): Child {
  if (progress.length === 0) return null;
  const times = progress.map((point) => new Date(point.at));
  const x = scaleTime([times[0], times[times.length - 1]], X_RANGE);
  const y = verticalScale([threshold, ...progress.map((point) => point.statistic)]);
  const points = progress.map((point, i): Point => [x(times[i]), y(point.statistic)]);
  const [lastX, lastY] = points[points.length - 1];
  return chart("Evidence so far (log e-value)", "time", x, y, [
    ["threshold", line()(X_RANGE.map((end): Point => [end, y(threshold)]))],
    ["evidence", line()(points)],
  ], <circle class="last" cx={lastX} cy={lastY} r="4" />);
}
