// The cells of a report. A masked value is NaN, so that whatever is worked out from it is masked too.

import { h, table } from "./dom.js";
import { COLOURS } from "./plots.js";

export const ARM_COLOURS = [COLOURS[0], COLOURS[2]];

/** An answer's rows, with each number under its column's name. */
export function records({ columns, rows }) {
  return rows.map((row) => Object.fromEntries(columns.map(({ name, kind }, at) => [name, kind === "number" ? Number(row[at] ?? NaN) : row[at]])));
}

/** The target's row and the comparator's. All of a row that was left out is masked. */
export function byArm({ columns, rows }) {
  return records({ columns, rows: ["1", "0"].map((arm) => rows.find((row) => row[0] === arm) ?? []) });
}

/** `write(...values)`, unless one of them is masked. */
export const cell = (values, write) => (values.some(Number.isNaN) ? h("td.number.masked", {}, "masked") : h("td.number", {}, write(...values)));

export const fixed = (number, places) => number.toLocaleString("en", { minimumFractionDigits: places, maximumFractionDigits: places, useGrouping: "min2", signDisplay: "negative" });

export const interval = (places) => (...values) => {
  const [middle, low, high] = values.map((value) => fixed(value, places));
  return `${middle} (${low} to ${high})`;
};

/** A table whose first column has texts, and whose others have cells. */
export function figures([first, ...others], rows) {
  const head = [h("th", {}, first), others.map((name) => h("th.number", {}, name))];
  return h("div.scroll", {}, table(head, rows.map(([label, ...cells]) => [h("td.text", {}, label), cells])));
}

export const footer = (...sentences) => h("div.footer", {}, sentences.filter(Boolean).join(" "));
