// A comparison's outcome: its incidence, the survival curves and the hazard ratios.

import { ARM_COLOURS, byArm, cell, figures, fixed, footer, interval, records } from "./cells.js";
import { card, h } from "./dom.js";
import { count } from "./format.js";
import { COLOURS, figure, heading, plot, saveButton } from "./plots.js";
import * as Plot from "./vendor/plot.js";

const DAYS_A_YEAR = 365.25;
/** The standard errors on each side of a 95% interval. */
const MARGIN = 1.959964;

const pValue = (p) => (p < 0.001 ? "< 0.001" : fixed(p, 3));

export function incidenceCard(title, answer, names) {
  const rate = (events, years) => {
    const [middle, factor] = [(1000 * events) / years, Math.exp(MARGIN / Math.sqrt(events))];
    return events === 0 ? "0" : interval(1)(middle, middle / factor, middle * factor);
  };
  const row = ({ patients, events, days }, at) => {
    const years = days / DAYS_A_YEAR;
    return [names[at], cell([patients], count), cell([events], count), cell([years], () => fixed(years, 1)), cell([events, years], rate)];
  };
  const cells = figures(["", "Patients", "Events", "Person-years", "Per 1,000 person-years (95% CI)"], byArm(answer).map(row));
  return card(title, null, cells, footer("Only a patient's first event counts. The interval is Wald's, for the logarithm of the rate."));
}

/** No line or band passes a masked point. */
function drawCurves(arms, names, width) {
  const top = heading(["Free of the outcome"], names, ARM_COLOURS, width);
  const curve = (points, at) => {
    const [all, colour] = [[{ time: 0, estimate: 1, conf_low: 1, conf_high: 1 }, ...points], ARM_COLOURS[at]];
    const range = { x: "time", y1: "conf_low", y2: "conf_high" };
    return [
      Plot.areaY(all, { ...range, fill: colour, fillOpacity: 0.12 }),
      Plot.ruleX(points, { ...range, stroke: colour, strokeOpacity: 0.5, dx: at ? 1.5 : -1.5 }),
      Plot.lineY(all, { x: "time", y: "estimate", stroke: colour, strokeWidth: 2 }),
      Plot.dot(all, { x: "time", y: "estimate", fill: colour, r: 3.5, title: (it) => `${names[at]}, day ${it.time}: ${it.estimate}` }),
    ];
  };
  return plot("Kaplan-Meier curves", {
    width,
    height: 280 + top.marginTop,
    marginTop: top.marginTop,
    marginLeft: 48,
    marginBottom: 40,
    x: { label: "Days since entry", labelAnchor: "center", labelArrow: false },
    y: { label: null, grid: true, nice: true, ticks: 6, tickFormat: "~%" },
    marks: [arms.map(curve), top.marks],
  });
}

export function curvesCard(title, answer, logRank, names, minCell) {
  const points = records(answer);
  const arms = [1, 0].map((arm) => points.filter((it) => it.term === `treated=${arm}`));
  const row = (time) => {
    const values = (arm) => ["estimate", "conf_low", "conf_high"].map((field) => 100 * arm.find((it) => it.time === time)?.[field]);
    return [`Day ${time}`, ...arms.map((arm) => cell(values(arm), interval(1)))];
  };
  const chart = figure((width) => drawCurves(arms, names, width));
  const cells = figures(["Free of the outcome, % (95% CI)", ...names], [...new Set(points.map((it) => it.time))].map(row));
  const p = logRank && records(logRank)[0]?.p_value;
  const notes = footer(
    p >= 0 && `Log-rank test: p ${p < 0.001 ? "" : "= "}${pValue(p)}.`,
    "The curves are known only at these days, and the lines just join them.",
    minCell && `A point is masked unless ${minCell} patients survive it, and it has ${minCell} events or none since the last one shown.`,
  );
  return card(title, saveButton("curves.svg", chart), chart, cells, notes);
}

function drawRatios(rows, width) {
  const ends = rows.flatMap((it) => it.ratios).filter(Number.isFinite);
  const reach = 2 ** Math.max(1, ...ends.map((ratio) => Math.ceil(Math.abs(Math.log2(ratio)))));
  const [at, end] = [{ y: "label" }, (place) => (it) => it.ratios[place]];
  return plot("Hazard ratios", {
    width,
    height: 30 * rows.length + 50,
    marginLeft: 84,
    marginBottom: 40,
    x: { type: "log", base: 2, domain: [1 / reach, reach], ticks: [-1, -0.5, 0, 0.5, 1].map((power) => reach ** power), tickFormat: (it) => `${+it.toPrecision(2)}`, label: "Hazard ratio", labelAnchor: "center", labelArrow: false },
    y: { type: "point", domain: rows.map((it) => it.label), label: null, tickSize: 0 },
    marks: [
      Plot.ruleX([1], { strokeDasharray: "3 3", opacity: 0.5 }),
      Plot.ruleY(rows, { ...at, x1: end(1), x2: end(2), stroke: COLOURS[1], strokeWidth: 2 }),
      Plot.dot(rows, { ...at, x: end(0), fill: COLOURS[1], symbol: "square", r: 5 }),
    ],
  });
}

/** `models` has the label and the answer of each that was fitted. */
export function ratiosCard(title, models, variables, names) {
  const ratios = (term) => ["estimate", "conf_low", "conf_high"].map((field) => Math.exp(term[field]));
  const rows = models.map(([label, answer]) => {
    const term = records(answer).find((it) => it.term === "treated");
    return { label, ...term, ratios: ratios(term) };
  });
  // A model is withheld whole. So a term without an estimate is not masked: it is the same for all patients.
  const tests = (term) => (Number.isNaN(term.estimate) ? [h("td.number.masked", { colspan: 2 }, "constant")] : [cell(ratios(term), interval(2)), cell([term.p_value], pValue)]);
  const cells = figures([names.join(" against "), "Hazard ratio (95% CI)", "p", "Patients"], rows.map((it) => [it.label, ...tests(it), cell([it.n], count)]));
  const terms = records(models.at(-1)[1]).flatMap((term) => variables.filter((it) => it.name === term.term).map((it) => [it.label, ...tests(term)]));
  const others = terms.length > 0 && h("details", {}, h("summary", {}, "The adjusted model's other terms"), figures(["", "Hazard ratio (95% CI)", "p"], terms));
  const chart = figure((width) => drawRatios(rows, width));
  return card(title, saveButton("hazard-ratios.svg", chart), cells, chart, others);
}
