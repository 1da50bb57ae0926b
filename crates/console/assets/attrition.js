// A cohort's answer: how many patients each step leaves, and the strata of those who remain.

import { canvas, COLOURS, saveChart, WIDTH } from "./chart.js";
import { button, card, h, svg } from "./dom.js";
import { count, shorten } from "./format.js";
import { chartCard, tableCard } from "./results.js";

const ROW = 52;
const BAR = { left: 32, width: WIDTH - 32 - 150, top: 21, height: 19 };

const percent = (part, whole) => `${((100 * part) / whole).toFixed(1)}%`;

/** A masked count is `null`, and so is that of a row that was left out. It may be large, if few patients are outside it. */
const countIn = (row) => (row?.at(-1) == null ? null : Number(row.at(-1)));

function stepRow({ label, patients }, index, steps, minCell) {
  const [before, entered] = [steps[index - 1]?.patients, steps[0].patients];
  const widest = Math.max(1, ...steps.map((step) => step.patients ?? 0));
  const bar = (number, fill, opacity) =>
    svg("rect", { x: BAR.left, y: BAR.top, height: BAR.height, rx: 4, fill, opacity, width: (BAR.width * number) / widest });
  const figure = (x, y, words, style) => svg("text", { x, y, "text-anchor": "end", ...style }, words);
  const colour = COLOURS[index === steps.length - 1 ? 0 : 1];
  const isKnown = patients !== null;
  return svg(
    "g",
    { transform: `translate(0 ${index * ROW})` },
    svg("circle", { cx: 11, cy: BAR.top + 9.5, r: 10.5, fill: colour, opacity: 0.15 }),
    svg("text", { x: 11, y: BAR.top + 13.5, "text-anchor": "middle", "font-weight": 600 }, `${index}`),
    svg("text", { x: BAR.left, y: 14, "font-size": 12.5 }, shorten(label, 96), svg("title", {}, label)),
    bar(widest, "currentColor", 0.05),
    before > 0 && bar(before, colour, 0.2),
    isKnown && bar(patients, colour, 1),
    isKnown && figure(WIDTH - 62, 35, count(patients), { "font-size": 15, "font-weight": 600 }),
    isKnown && entered > 0 && figure(WIDTH, 35, percent(patients, entered), { opacity: 0.6 }),
    isKnown && before - patients >= (minCell ?? 1) && figure(WIDTH - 62, 14, `−${count(before - patients)}`, { opacity: 0.6 }),
    !isKnown && figure(WIDTH, 35, "masked", { opacity: 0.6 }),
  );
}

/** Small groups that the answer does not list, but that a reader could work out from it. */
function cautions(steps, strata, minCell) {
  const isSmall = (number) => number > 0 && number < minCell;
  const drops = steps.slice(1).map((step, before) => step.patients !== null && steps[before].patients - step.patients);
  const unlisted = strata.length > 0 ? steps.at(-1).patients - strata.reduce((sum, row) => sum + (countIn(row) ?? 0), 0) : 0;
  const isMasked = steps.some((step) => step.patients === null) || strata.some((row) => countIn(row) === null);
  return [
    isMasked && `A count is masked if fewer than ${minCell} patients are in it, or just outside it. It may be large.`,
    unlisted > 0 && `Some strata are masked or left out, since fewer than ${minCell} patients are in them, or just outside them.`,
    [...drops, unlisted].some(isSmall) && `A difference between these counts is below ${minCell}. Check before you publish them.`,
  ].filter(Boolean);
}

export function cohortCards(answer, labels, minCell, definitions) {
  const rowsOf = (step) => answer.rows.filter((row) => row[0] !== null && Number(row[0]) === step);
  const steps = labels.map((label, step) => ({ label, patients: countIn(rowsOf(step)[0]) }));
  // A band's label begins with its number only so that the rows sort.
  const label = (value, at) => (value && definitions[at]?.cuts?.length > 0 ? value.replace(/^\d: /, "") : value);
  const strata = rowsOf(labels.length).map((row) => row.slice(2).map(label));
  const rows = steps.map((step, index) => stepRow(step, index, steps, minCell));
  const figure = h("figure", {}, canvas("Attrition", steps.length * ROW - 8, rows));
  const notes = cautions(steps, strata, minCell);
  return [
    card("Attrition", button("SVG", () => saveChart("attrition.svg", figure)), figure, notes.length > 0 && h("div.footer", {}, notes.join(" "))),
    chartCard("Strata", { columns: answer.columns.slice(2), rows: strata, suppression: answer.suppression }),
    tableCard(answer),
  ];
}
