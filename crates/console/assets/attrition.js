// A cohort's answer: how many patients each step leaves, and the strata of those who remain.

import { card, h, problemBox, table } from "./dom.js";
import { count, percent, shorten } from "./format.js";
import { COLOURS, figure, plot, saveButton } from "./plots.js";
import { chartCard, tableCard } from "./results.js";
import * as Plot from "./vendor/plot.js";

/** A masked count is `null`, and so is that of a row that was left out. It may be large, if few patients are outside it. */
const countIn = (row) => (row?.at(-1) == null ? null : Number(row.at(-1)));

function drawSteps(steps, minCell, width) {
  const rows = steps.map((step, index) => ({ ...step, index, before: steps[index - 1]?.patients ?? null }));
  const [known, entered] = [rows.filter((it) => it.patients !== null), steps[0].patients];
  const widest = Math.max(1, ...known.map((it) => it.patients));
  const bar = { y: "index", insetTop: 22, insetBottom: 9, rx: 4, fill: (it) => COLOURS[it.index === steps.length - 1 ? 0 : 1] };
  const [left, right] = [{ y: "index", frameAnchor: "left" }, { y: "index", frameAnchor: "right", dx: 78, dy: 7 }];
  const drops = known.filter((it) => it.before - it.patients >= (minCell ?? 1));
  const marks = [
    Plot.barX(rows, { ...bar, x: () => widest, fill: "currentColor", opacity: 0.05 }),
    Plot.barX(known, { ...bar, x: "before", opacity: 0.2 }),
    Plot.barX(known, { ...bar, x: "patients" }),
    Plot.text(rows, { ...left, text: "index", dx: -20, dy: 7, fontWeight: 600 }),
    Plot.text(rows, { ...left, text: (it) => shorten(it.label, Math.floor((width - 130) / 6.2)), title: "label", dy: -13 }),
    Plot.text(rows, { ...right, text: (it) => (it.patients === null ? "masked" : count(it.patients)), fontSize: 14, fontWeight: 600, className: "counts" }),
    Plot.text(entered > 0 ? known : [], { ...right, text: (it) => percent(it.patients, entered), dx: 130, opacity: 0.6, className: "shares" }),
    Plot.text(drops, { ...right, text: (it) => `−${count(it.before - it.patients)}`, dy: -13, opacity: 0.6 }),
  ];
  const scales = { x: { domain: [0, widest], axis: null }, y: { type: "band", padding: 0, axis: null } };
  return plot("Attrition", { width, height: 50 * steps.length, margin: 0, marginLeft: 22, marginRight: 132, ...scales, marks });
}

/** Small groups that the answer does not list, but that a reader could work out from it. */
function cautions(steps, strata, minCell) {
  const isSmall = (number) => number > 0 && number < minCell;
  const drops = steps.slice(1).map((step, before) => step.patients !== null && steps[before].patients - step.patients);
  const unlisted = strata.length > 0 ? steps.at(-1).patients - strata.reduce((sum, row) => sum + (countIn(row) ?? 0), 0) : 0;
  const isMasked = steps.some((step) => step.patients === null) || strata.some((row) => countIn(row) === null);
  return [
    isMasked && `A count is masked if fewer than ${minCell} patients are in it, or just outside it. It may be large: if a rule removes so few, leave that rule out or widen it.`,
    unlisted > 0 && `Some strata are masked or left out, since fewer than ${minCell} patients are in them, or just outside them.`,
    [...drops, unlisted].some(isSmall) && `A difference between these counts is below ${minCell}. Check before you publish them.`,
  ].filter(Boolean);
}

/** The builder's query has a row for each step. That of an ATLAS definition has one, with a column for each step. */
const rowsOf = ({ columns, rows }, step) =>
  columns[0].name === "step" ? rows.filter((row) => row[0] !== null && Number(row[0]) === step) : rows.map((row) => [row[step]]);

/** The label and the count of each step. */
export const stepsIn = (answer, labels) => labels.map((label, step) => ({ label, patients: countIn(rowsOf(answer, step)[0]) }));

export function attritionCard(title, steps, minCell, strata = []) {
  const [chart, notes] = [figure((width) => drawSteps(steps, minCell, width)), cautions(steps, strata, minCell)];
  return card(title, saveButton("attrition.svg", chart), chart, notes.length > 0 && h("div.footer", {}, notes.join(" ")));
}

/** Each of `steps` goes beside the same one of `now`. The changed ones fill the gaps, and any others follow. */
function linedUp(steps, now) {
  const rest = [...steps];
  const take = ({ label }) => rest.some((it) => it.label === label) && rest.splice(rest.findIndex((it) => it.label === label), 1)[0];
  const same = now.map(take);
  return [...same.map((it) => it || rest.shift()), ...rest];
}

const titleOf = ({ snapshot }, age, now) => [["Now", "Before"][age] ?? `${age} runs ago`, snapshot !== now.snapshot && `, on snapshot ${snapshot}`];

/** Some `runs` side by side, the newest first. An earlier run's step is named only where it was another. */
export function runsCard([now, ...earlier]) {
  const runs = [now, ...earlier.map((run) => ({ ...run, steps: linedUp(run.steps, now.steps) }))];
  const cell = ({ steps }, at) => {
    const { label, patients } = steps[at] ?? {};
    return h("td.number", {}, label && [patients === null ? "masked" : count(patients), label !== now.steps[at]?.label && h("small", {}, label)]);
  };
  const row = (_, at) => [h("td.text", {}, now.steps[at]?.label), runs.map((run) => cell(run, at))];
  const rows = Array.from({ length: Math.max(...runs.map((run) => run.steps.length)) }, row);
  const head = [h("th", {}, "Step"), runs.map((run, age) => h("th.number", {}, titleOf(run, age, now)))];
  return runs.length > 1 && card("Beside earlier runs", null, h("div.scroll.runs", {}, table(head, rows)));
}

/** The counts of each stratum in those of the `runs` that are by the same columns as the newest. */
function strataCard(runs) {
  const alike = runs.filter((run) => run.strata && run.strata.by === runs[0].strata?.by);
  const labels = [...new Set(alike.flatMap((run) => [...run.strata.counts.keys()]))];
  const cell = (patients) => h("td.number", {}, patients == null ? "masked or none" : count(patients));
  const rows = labels.map((label) => [h("td.text", {}, label), alike.map((run) => cell(run.strata.counts.get(label)))]);
  const head = [h("th", {}, runs[0].strata?.by), alike.map((run) => h("th.number", {}, titleOf(run.strata, runs.indexOf(run), runs[0].strata)))];
  return alike.length > 1 && card("Strata beside earlier runs", null, h("div.scroll.runs", {}, table(head, rows)));
}

/** A band's label begins with its number only so that the rows sort. */
const labelled = (rows, definitions) => rows.map((row) => row.map((value, at) => (value && definitions[at]?.cuts?.length > 0 ? value.replace(/^\d: /, "") : value)));

/** What a run keeps of the answer of its strata. */
export const strataIn = ({ columns, rows, stats }, definitions) => ({
  snapshot: stats.snapshot,
  by: columns.slice(0, -1).map((column) => column.name).join(", "),
  counts: new Map(labelled(rows, definitions).map((row) => [row.slice(0, -1).map((value) => value ?? "NULL").join(", "), countIn(row)])),
});

/** `strata` is the answer or the problem of their query, if it has ended. */
export function cohortCards(answer, labels, minCell, definitions, strata, runs = []) {
  const rows = strata?.rows && labelled(strata.rows, definitions);
  const addUp = rows && strata.stats.snapshot === answer.stats.snapshot;
  return [
    attritionCard("Attrition", stepsIn(answer, labels), minCell, addUp ? rows : []),
    runs.length > 0 && runsCard(runs),
    runs.length > 0 && strataCard(runs),
    rows && !addUp && h("p.notice", {}, "New data came between the steps and the strata. Run again to have both on one snapshot."),
    rows ? chartCard("Strata", { ...strata, rows }) : strata && card("Strata", null, problemBox(strata)),
    tableCard(answer),
    rows && tableCard(strata, "Counts by stratum"),
  ];
}
