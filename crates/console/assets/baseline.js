// Table 1, and the balance of its covariates once a propensity score has been used.

import { byArm, cell, figures, fixed, footer } from "./cells.js";
import { card, h } from "./dom.js";
import { count, percent, shorten } from "./format.js";
import { COLOURS, figure, heading, plot, saveButton } from "./plots.js";
import * as Plot from "./vendor/plot.js";

/** The usual bound of a standardised difference. */
const BALANCED = 0.1;

/** The patients of whom a trait is known. */
const known = (arm, name) => (`not_${name}` in arm ? arm[name] + arm[`not_${name}`] : arm.patients);

/** A covariate's means in the two arms, and the root of the mean of their variances. */
function moments({ name, isFlag }, arms) {
  const means = arms.map((arm) => (isFlag ? arm[name] / known(arm, name) : arm[name]));
  const variances = arms.map((arm, at) => (isFlag ? means[at] * (1 - means[at]) : arm[`sd_${name}`] ** 2));
  return { means, spread: Math.sqrt((variances[0] + variances[1]) / 2) };
}

const difference = ({ means: [target, comparator], spread }) => (target === comparator && spread === 0 ? 0 : (target - comparator) / spread);
const differenceCell = (value) => cell([value], () => h(Math.abs(value) > BALANCED ? "span.imbalanced" : "span", {}, fixed(value, 3)));
const patientsRow = (arms) => ["Patients", ...arms.map((arm) => cell([arm.patients], count))];

export function baselineCard(title, answer, variables, names) {
  const arms = byArm(answer);
  const row = (variable) => {
    const { name, label, meaning, isFlag } = variable;
    const value = (arm) =>
      isFlag
        ? cell([arm[name], known(arm, name)], (part, whole) => `${count(part)} (${percent(part, whole)})`)
        : cell([arm[name], arm[`sd_${name}`]], (mean, deviation) => `${fixed(mean, 1)} (${fixed(deviation, 1)})`);
    const text = [`${label}, ${isFlag ? "n (%)" : "mean (SD)"}`, meaning !== label && h("small", {}, meaning)];
    return [text, ...arms.map(value), differenceCell(difference(moments(variable, arms)))];
  };
  const cells = figures(["", ...names, "Std. difference"], [[...patientsRow(arms), h("td")], ...variables.map(row)]);
  return card(title, null, cells, variables.length > 0 && footer(`A standardised difference beyond ${BALANCED} is marked.`));
}

function drawBalance(rows, width) {
  const [stages, colours] = [["before", "after"], [COLOURS[7], COLOURS[1]]];
  const reach = 1.15 * Math.max(BALANCED, ...rows.flatMap((it) => [it.before, it.after]).filter(Number.isFinite).map(Math.abs));
  const [top, letters] = [heading([], stages, colours, width), Math.floor(width / 22)];
  const dots = stages.map((stage, at) => Plot.dot(rows, { x: stage, y: (_, index) => index, fill: colours[at], r: 4.5 }));
  return plot("Balance", {
    width,
    height: 24 * rows.length + top.marginTop + 44,
    marginTop: top.marginTop,
    marginBottom: 40,
    marginLeft: 7 * letters,
    x: { domain: [-reach, reach], label: "Standardised difference", labelAnchor: "center", labelArrow: false, ticks: width / 150 },
    y: { type: "point", label: null, grid: true, tickFormat: (index) => shorten(rows[index].label, letters) },
    marks: [Plot.ruleX([0], { opacity: 0.5 }), Plot.ruleX([-BALANCED, BALANCED], { strokeDasharray: "3 3", opacity: 0.4 }), dots, top.marks],
  });
}

export function balanceCard(title, answer, baseline, variables, names) {
  const [arms, before] = [byArm(answer), byArm(baseline)];
  const rows = variables.map((variable) => {
    const [crude, means] = [moments(variable, before), arms.map((arm) => arm[variable.name])];
    return { ...variable, means, before: difference(crude), after: difference({ ...crude, means }) };
  });
  const row = (it) => {
    const means = it.means.map((mean) => cell([mean], () => (it.isFlag ? percent(mean, 1) : fixed(mean, 1))));
    return [it.label, ...means, differenceCell(it.after)];
  };
  const chart = figure((width) => drawBalance(rows, width));
  const cells = figures(["", ...names, "Std. difference"], [[...patientsRow(arms), h("td")], ...rows.map(row)]);
  return card(title, saveButton("balance.svg", chart), cells, chart, footer("The differences are standardised by the deviations of Table 1."));
}
