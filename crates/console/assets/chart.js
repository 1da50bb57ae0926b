// Bar and line charts, as SVG that stands alone when it is saved.

import { download, h, svg } from "./dom.js";
import { compact, shorten } from "./format.js";

export const COLOURS = ["#12917f", "#3d74d6", "#e0922f", "#a35cc4", "#d6554f", "#6f9a2c", "#2aa7c9", "#8a7a68"];
export const WIDTH = 760;
const HEIGHT = 270;
const PLOT = { left: 48, right: WIDTH - 8, top: 32, bottom: HEIGHT - 26 };
const MOST_BARS = 240;

export function canvas(label, height, ...children) {
  const font = { "font-family": "Inter, system-ui, sans-serif", "font-size": 12, fill: "currentColor" };
  return svg("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": label, ...font }, children);
}

export function saveChart(name, figure) {
  const chart = figure.querySelector("svg");
  if (chart) download(name, new Blob([new XMLSerializer().serializeToString(chart)], { type: "image/svg+xml" }));
}

/** Round values that span the numbers and zero. */
function ticks(numbers) {
  const [least, most] = [Math.min(0, ...numbers), Math.max(0, ...numbers)];
  const rough = (most - least || 1) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
  const [first, last] = [Math.floor(least / step), Math.ceil(most / step)];
  return Array.from({ length: Math.max(1, last - first) + 1 }, (_, index) => (first + index) * step);
}

function legend(names, title) {
  let x = PLOT.left + 7 * title.length + 16;
  const entry = (name, index) => {
    const [text, at] = [shorten(name, 16), x];
    x += 28 + 7 * text.length;
    return [svg("rect", { x: at, y: 3, width: 10, height: 10, rx: 2, fill: COLOURS[index] }), svg("text", { x: at + 14, y: 12 }, text)];
  };
  return [svg("text", { x: PLOT.left, y: 12, opacity: 0.6 }, title), names.length > 1 && names.map(entry)];
}

const hint = ({ x, series, exact }) => svg("title", {}, `${[x, series].filter(Boolean).join(", ")}: ${exact}`);

function bars(points, names, slot, xOf, yOf) {
  const width = Math.min(56, (0.76 * slot) / names.length);
  return points.map((point) => {
    const index = names.indexOf(point.series);
    const x = xOf(point.x) + width * (index - names.length / 2);
    const [y, height] = [Math.min(yOf(0), yOf(point.y)), Math.abs(yOf(0) - yOf(point.y))];
    return [
      svg("rect", { x, y, height, width: 0.92 * width, rx: Math.min(3, width / 4), fill: COLOURS[index] }, hint(point)),
      width > 30 && svg("text", { x: x + 0.46 * width, y: y - 4, "text-anchor": "middle", "font-size": 11 }, compact(point.y)),
    ];
  });
}

/** A line breaks at each of the `gaps`, where it would otherwise show a number for a masked cell. Where rows may have been
 * left out, any two points may have such a cell between them, so none are joined. */
function lines(points, gaps, mayLackRows, names, xOf, yOf) {
  return names.map((name, index) => {
    const own = points.filter((point) => point.series === name).sort((a, b) => xOf(a.x) - xOf(b.x));
    const breaks = gaps.filter((gap) => gap.series === name).map((gap) => xOf(gap.x));
    const goesOn = (at) => at > 0 && !mayLackRows && !breaks.some((x) => xOf(own[at - 1].x) < x && x < xOf(own[at].x));
    const path = own.map((point, at) => `${goesOn(at) ? "L" : "M"}${xOf(point.x)},${yOf(point.y)}`).join(" ");
    const dot = (point) => svg("circle", { cx: xOf(point.x), cy: yOf(point.y), r: 2.5, fill: COLOURS[index] }, hint(point));
    return [svg("path", { d: path, fill: "none", stroke: COLOURS[index], "stroke-width": 2 }), own.map(dot)];
  });
}

/** Why the points cannot be drawn truthfully, if they cannot. */
function obstacle(points, names, isLine) {
  if (names.length > COLOURS.length) return `That would take more than ${COLOURS.length} colours.`;
  if (new Set(points.map(({ x, series }) => JSON.stringify([x, series]))).size < points.length) {
    return "Several rows would fall on one place. Choose columns that tell the rows apart.";
  }
  return !isLine && points.length > MOST_BARS && "There are too many rows for a bar chart.";
}

/** `axes` has the numbers of the columns `x`, `y` and `series`. The last is -1 for none. */
export function drawChart(columns, rows, axes, mayLackRows = false) {
  const text = (row, at) => (at < 0 ? "" : (row[at] ?? "NULL"));
  const point = (row) => ({ x: text(row, axes.x), series: text(row, axes.series), y: Number(row[axes.y]), exact: row[axes.y] });
  const points = rows.filter((row) => row[axes.y] !== null).map(point);
  const [names, places] = ["series", "x"].map((field) => [...new Set(points.map((it) => it[field]))]);
  // A timestamp has no zone. In the browser's, one that the clocks skip would be drawn after later ones.
  const instant = (date) => Date.parse(date.includes(" ") ? `${date.replace(" ", "T")}Z` : date);
  const valueOf = { number: Number, date: instant }[columns[axes.x].kind];
  const keys = [...new Set(rows.map((row) => row[axes.x]))].filter((key) => key !== null);
  const areApart = valueOf && new Set(keys.map(valueOf).filter(Number.isFinite)).size === keys.length;
  const isLine = areApart && places.length > 12 && !places.includes("NULL");
  const why = obstacle(points, names, isLine);
  if (why) return h("p.empty", {}, why);

  const levels = ticks(points.map((it) => it.y));
  const yOf = (y) => PLOT.bottom - ((y - levels[0]) / (levels.at(-1) - levels[0])) * (PLOT.bottom - PLOT.top);
  const slot = (PLOT.right - PLOT.left) / places.length;
  if (isLine) places.sort((a, b) => valueOf(a) - valueOf(b));
  const along = (x) => (valueOf(x) - valueOf(places[0])) / (valueOf(places.at(-1)) - valueOf(places[0]));
  const xOf = (x) => PLOT.left + (isLine ? 12 + along(x) * (PLOT.right - PLOT.left - 44) : slot * (places.indexOf(x) + 0.5));

  const level = (value) => [
    svg("line", { x1: PLOT.left, x2: PLOT.right, y1: yOf(value), y2: yOf(value), stroke: "currentColor", opacity: value ? 0.1 : 0.35 }),
    svg("text", { x: PLOT.left - 8, y: yOf(value) + 4, "text-anchor": "end", opacity: 0.6 }, compact(value)),
  ];
  let free = -Infinity;
  const label = (place) => {
    const words = shorten(place, 18);
    if (xOf(place) - 3.5 * words.length < free) return null;
    free = xOf(place) + 3.5 * words.length + 10;
    return svg("text", { x: xOf(place), y: HEIGHT - 8, "text-anchor": "middle" }, words);
  };
  const title = `${columns[axes.y].name} by ${columns[axes.x].name}`;
  const gaps = rows.filter((row) => row[axes.y] === null).map(point);
  const missing = [gaps.length > 0 && `${gaps.length} masked or NULL, and not drawn`, mayLackRows && "small groups may be left out"].filter(Boolean);
  const note = missing.length > 0 && svg("text", { x: PLOT.right, y: 26, "text-anchor": "end", opacity: 0.6 }, missing.join(" · "));
  const marks = isLine ? lines(points, gaps, mayLackRows, names, xOf, yOf) : bars(points, names, slot, xOf, yOf);
  return canvas(title, HEIGHT, levels.map(level), places.map(label), legend(names, title), marks, note);
}
