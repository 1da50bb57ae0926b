// An answer as a table and a chart, and its export.

import * as api from "./api.js";
import { button, card, download, h, problemBox, select, show, table } from "./dom.js";
import { bytes, count, duration, plural } from "./format.js";
import { COLOURS, figure, saveButton } from "./plots.js";
import { drawChart } from "./series.js";

export function tableCard(answer, title = "Answer") {
  const { number, columns, rows, stats, seconds } = answer;
  const cell = (value, at) => (value === null ? h(`td.null.${columns[at].kind}`, {}, answer.hasMasked ? "masked or NULL" : "NULL") : h(`td.${columns[at].kind}`, {}, value));
  const cells = table(columns.map(({ name, kind }) => h(`th.${kind}`, {}, name)), rows.map((row) => row.map(cell)));

  const facts = [
    answer.count > rows.length ? `the first ${count(rows.length)} of ${count(answer.count)} rows` : plural(rows.length, "row"),
    `snapshot ${stats.snapshot}`,
    duration(seconds),
    `${bytes(stats.bytes_sent[0])} from each party`,
    "every gate proved",
    ...(answer.suppression ? [answer.suppression] : []),
  ];
  const footer = h("div.footer", {}, facts.join(" · "));
  // No line of a CSV can say so without being taken for a row.
  const name = `answer-snapshot-${stats.snapshot}${answer.suppression ? "-without-small-cells" : ""}`;
  const save = (format) => () =>
    api.file(`answers/${number}/${format}`).then(
      (blob) => download(`${name}.${format}`, blob),
      (problem) => show(footer, problemBox(problem)),
    );
  const exports = ["CSV", "JSON", "Parquet"].map((name) => button(name, save(name.toLowerCase())));
  return card(title, exports, h("div.scroll.answer", {}, cells), footer);
}

/** A chart of one numeric column by another column, and perhaps by a third. `null` if there is none to draw. */
export function chartCard(title, { columns, rows, suppression, count: allRows = rows.length }) {
  const numeric = columns.map((_, at) => at).filter((at) => columns[at].kind === "number");
  if (columns.length < 2 || numeric.length === 0 || rows.length === 0) return null;
  if (allRows > rows.length) return card(title, null, h("p.empty", {}, "There are too many rows for a chart."));
  const y = numeric.at(-1);
  const others = columns.map((_, at) => at).filter((at) => at !== y);
  const distinct = (of) => new Set(rows.map((row) => JSON.stringify(of.map((at) => row[at])))).size;
  const repeats = distinct([others[0]]) < rows.length;
  // Where small groups are left out, a second key may tell rows apart though the first does not repeat.
  const key = others.slice(1).find((at) => columns[at].kind !== "number" && distinct([at]) <= COLOURS.length);
  const axes = { y, x: others[0], series: (repeats ? others[1] : key) ?? -1 };

  const chart = h("div");
  const draw = () => show(chart, figure((width) => drawChart(columns, rows, axes, Boolean(suppression), width)));
  const choice = (axis, label, among) => {
    const choose = (at) => {
      axes[axis] = at;
      draw();
    };
    const options = among.map((at) => [at, columns[at]?.name ?? "nothing"]);
    return among.length > 1 && h("label", {}, label, select(label, options, axes[axis], choose));
  };
  const all = columns.map((_, at) => at);
  const tools = columns.length > 2 && [choice("y", "show", numeric), choice("x", "by", all), choice("series", "and", [-1, ...all])];
  draw();
  return card(title, [tools, saveButton("chart.svg", chart)], chart);
}

export const answerCards = (answer) =>
  answer.columns ? h("div.pair", {}, tableCard(answer), chartCard("Chart", answer)) : h("p.empty", {}, `Done, in ${duration(answer.seconds)}.`);
