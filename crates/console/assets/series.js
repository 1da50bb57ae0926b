// Any answer as bars or lines, in a way that shows no number for a masked cell.

import { h } from "./dom.js";
import { compact, shorten } from "./format.js";
import { COLOURS, heading, plot, USUAL_WIDTH } from "./plots.js";
import * as Plot from "./vendor/plot.js";

const MOST_BARS = 240;

const hint = ({ x, series, exact }) => `${[x, series].filter(Boolean).join(", ")}: ${exact}`;

function bars(points, names, places, width) {
  const [room, longest] = [(width - 64) / places.length, Math.max(...places.map((it) => shorten(it, 18).length))];
  const ticks = places.filter((_, at) => at % Math.ceil((7 * longest + 10) / room) === 0);
  const at = { fx: "x", x: "series", y: "y" };
  const values = Plot.text(points, { ...at, y: (it) => Math.max(0, it.y), text: (it) => compact(it.y), dy: -8, fontSize: 11 });
  return {
    fx: { type: "band", domain: places, ticks, tickFormat: (it) => shorten(it, 18), axis: "bottom", label: null, padding: 0.22 },
    x: { type: "band", domain: names, axis: null },
    marks: [Plot.barY(points, { ...at, fill: "series", title: hint }), room / names.length > 40 ? values : null],
  };
}

/** A line breaks at a masked cell. Where rows may have been left out, any two points may have one between them. */
function lines(all, mayLackRows, kind, valueOf) {
  const placed = all.filter((it) => it.hasKey).sort((a, b) => valueOf(a.x) - valueOf(b.x));
  const at = { x: (it) => valueOf(it.x), y: "y" };
  return {
    x: { label: null, inset: 12, ...(kind === "date" ? { type: "utc" } : { tickFormat: "~f" }) },
    marks: [mayLackRows ? null : Plot.lineY(placed, { ...at, stroke: "series" }), Plot.dot(placed, { ...at, r: 2.5, fill: "series", title: hint })],
  };
}

/** Why the points cannot be drawn truthfully, if they cannot. */
function obstacle(points, names, isLine) {
  if (points.length === 0) return "Every value is masked or NULL.";
  if (names.length > COLOURS.length) return `That would take more than ${COLOURS.length} colours.`;
  if (new Set(points.map(({ x, series }) => JSON.stringify([x, series]))).size < points.length) {
    return "Several rows would fall on one place. Choose columns that tell the rows apart.";
  }
  return !isLine && points.length > MOST_BARS && "There are too many rows for a bar chart.";
}

/**
 * The values of a `field`, in the order that the points of each `other` value have them. A value that the first of those
 * lack, because its group was small, goes between its neighbours and not to the end.
 */
function inOrder(points, field, other, valueOf) {
  const lists = [...Map.groupBy(points, (it) => it[other]).values()].map((list) => [...new Set(list.map((it) => it[field]))]);
  const ascends = (list) => list.every((it, at) => at === 0 || it === "NULL" || valueOf(list[at - 1]) < valueOf(it));
  const merged = [];
  for (const list of lists) {
    list.forEach((it, at) => {
      const next = list.slice(at).find((later) => merged.includes(later));
      if (next !== it) merged.splice(next === undefined ? merged.length : merged.indexOf(next), 0, it);
    });
  }
  const place = (it) => (it === "NULL" ? Infinity : valueOf(it));
  return valueOf && lists.length > 1 && lists.every(ascends) ? merged.sort((a, b) => place(a) - place(b)) : merged;
}

/** `axes` has the numbers of the columns `x`, `y` and `series`. The last is -1 for none. */
export function drawChart(columns, rows, axes, mayLackRows = false, width = USUAL_WIDTH) {
  const text = (row, at) => (at < 0 ? "" : (row[at] ?? "NULL"));
  const all = rows.map((row) => {
    const exact = row[axes.y];
    return { x: text(row, axes.x), hasKey: row[axes.x] !== null, series: text(row, axes.series), y: Number(exact ?? NaN), exact };
  });
  const points = all.filter((it) => it.exact !== null);
  // A timestamp has no zone. In the browser's, one that the clocks skip would be drawn after later ones.
  const instant = (date) => Date.parse(date.includes(" ") ? `${date.replace(" ", "T")}Z` : date);
  const { kind } = columns[axes.x];
  const valueOf = { number: Number, date: instant }[kind];
  const names = inOrder(points, "series", "x", columns[axes.series]?.kind === "number" && Number);
  const places = inOrder(points, "x", "series", valueOf);
  const keys = [...new Set(rows.map((row) => row[axes.x]))].filter((key) => key !== null);
  const areApart = valueOf && new Set(keys.map(valueOf).filter(Number.isFinite)).size === keys.length;
  const isLine = areApart && places.length > 12 && !places.includes("NULL");
  const why = obstacle(points, names, isLine);
  if (why) return h("p.empty", {}, why);

  const by = [axes.x, axes.series].filter((at) => at >= 0).map((at) => columns[at].name);
  const [title, gaps] = [`${columns[axes.y].name} by ${by.join(" and ")}`, all.length - points.length];
  const hidden = columns.filter((_, at) => !Object.values(axes).includes(at)).map((it) => it.name);
  const notes = [title, hidden.length > 0 && `not shown: ${hidden.join(", ")}`, gaps > 0 && `${gaps} masked or NULL, and not drawn`, mayLackRows && "small groups may be left out"].filter(Boolean);
  const { marks, ...scales } = isLine ? lines(all, mayLackRows, kind, valueOf) : bars(points, names, places, width);
  const top = heading(notes, names.length > 1 ? names : [], COLOURS, width, isLine ? {} : { fx: () => places[0] });
  return plot(title, {
    ...scales,
    width,
    height: 240 + top.marginTop,
    marginTop: top.marginTop,
    marginLeft: 48,
    y: { grid: true, zero: true, nice: true, label: null, ticks: 5, tickFormat: compact },
    color: { type: "categorical", domain: names, range: COLOURS },
    marks: [marks, top.marks],
  });
}
