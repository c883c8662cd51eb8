// Where the reader was in a view. It is kept with the browser's history entry, so it outlasts Back and a reload.

interface Place {
  top: number;
  /** How many rows each table shows, in the order in which the view makes them. */
  rows: Record<number, number>;
}

const place = (): Place => (history.state as Place | null) ?? { top: 0, rows: {} };
const note = (change: Partial<Place>) => history.replaceState({ ...place(), ...change }, "");
let tables = 0;
let shown: string | null = null;

export function leaveView(): void {
  tables = 0;
  shown = null;
}

/** Goes back to the place, if this entry has one, and else to the top if `fresh`. */
export function enterView(fresh: boolean): void {
  if (history.state !== null || fresh) scrollTo(0, place().top);
  shown = location.hash;
}

/** How many rows the view's next table showed, and a function that notes a new number. */
export function tablePlace(): [rows: number | undefined, note: (rows: number) => void] {
  const index = tables++;
  return [place().rows[index], (rows) => note({ rows: { ...place().rows, [index]: rows } })];
}

history.scrollRestoration = "manual";
for (const event of ["scrollend", "click"]) {
  addEventListener(event, () => shown === location.hash && note({ top: scrollY }), { capture: true });
}
