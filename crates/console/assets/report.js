// Runs a comparison step by step, and shows its report, which can be saved as one file.

import * as api from "./api.js";
import { attritionCard, stepsIn } from "./attrition.js";
import { balanceCard, baselineCard } from "./baseline.js";
import { byArm, footer } from "./cells.js";
import { button, card, download, h, problemBox } from "./dom.js";
import { bytes, duration, plural } from "./format.js";
import { curvesCard, incidenceCard, ratiosCard } from "./outcomes.js";
import { highlight } from "./sql.js";

export const ADJUSTMENTS = {
  terms: "the covariates as terms",
  fifths: "strata by fifths of a propensity score",
  weights: "inverse probability weights",
  matching: "1:1 matching on a propensity score",
};
const COMPARED = "Compared: entered this cohort first, and has a day at risk";
const TITLES = {
  patients: "The table of the patients",
  baseline: "Table 1",
  incidence: "Incidence",
  curves: "Kaplan-Meier curves",
  logRank: "Log-rank test",
  crude: "Unadjusted model",
  scores: "Propensity scores",
  balance: "Balance after adjustment",
  adjusted: "Adjusted model",
};

export function studyNotice() {
  const how = [" Ask a steward for one, add it with ", h("code", {}, "trefoil approvals add FILE"), ", and start the console again."];
  return h("p.notice", {}, h("b", {}, "Survival curves and hazard ratios need a study."), " By yourself you get attrition, Table 1 and incidence.", how);
}

/** The file has no script, and may load nothing. */
async function saveReport(report, name) {
  const copy = report.cloneNode(true);
  for (const control of copy.querySelectorAll("button")) control.remove();
  for (const details of copy.querySelectorAll("details")) details.open = true;
  const styles = await Promise.all(["style.css", "sql.css"].map(async (file) => (await fetch(file)).text()));
  const head = [
    h("meta", { charset: "utf-8" }),
    h("meta", { "http-equiv": "content-security-policy", content: "default-src 'none'; style-src 'unsafe-inline'" }),
    document.querySelector("meta[name=viewport]"),
    h("title", {}, copy.querySelector("h1").textContent),
  ];
  const parts = ['<!doctype html>\n<html lang="en">', ...head.map((it) => it.outerHTML), `<style>${styles.join("")}</style>`, h("body.paper", {}, copy).outerHTML];
  download(name, new Blob(parts, { type: "text/html" }));
}

/** The mistakes of design that the forms make easy. */
function biases({ tables, views }, { target, comparator, covariates, last_day }) {
  const isDated = (events) => tables.some((table) => table.name === events?.table && table.order);
  const looksAhead = (it) => (it.window ? (it.window.days.to ?? 1) > 0 : isDated(it.events));
  const rules = views.filter((view) => [target, comparator].includes(view.name)).flatMap((view) => view.form?.definition.rules ?? []);
  return [
    last_day === "" && "The follow-up has no last day, so patients may count as at risk after the data end.",
    rules.flatMap((rule) => [rule, ...(rule.or ?? [])]).some(looksAhead) && "A cohort's rule looks past day 0, which can give immortal time.",
    covariates.some(looksAhead) && "A covariate looks past day 0, so the treatment may have changed it.",
  ].filter(Boolean);
}

function designCard(network, { definition, outcome, ends, variables, snapshot }, tools) {
  const { target, comparator, adjustment } = definition;
  const cohort = (name) => [h("b", {}, name), network.views.find((view) => view.name === name)?.form?.steps?.map((step) => `. ${step}`)];
  const detail = { matching: `, within ${adjustment.caliper}, and strata by pair`, weights: " and robust errors" }[adjustment.by] ?? "";
  const today = new Date().toISOString().slice(0, 10);
  const facts = {
    Target: cohort(target),
    Comparator: cohort(comparator),
    Outcome: `The first ${outcome}`,
    "At risk": `From day 1 until the first of: the outcome; ${ends.join("; ")}`,
    Patients: "Each counts in the cohort entered first. Those who entered both on one day, or have no day at risk, are left out",
    Model: network.mayFit && `Cox's, with Efron's ties${variables.length > 0 ? `; adjusted with ${ADJUSTMENTS[adjustment.by]}${detail}` : ""}`,
    Data: [h("b", {}, `Snapshot ${snapshot}`), ` of a network of ${plural(network.hospitals, "hospital")}`],
    Asked: `By ${network.researcher}${network.study ? `, under the study ${network.study}` : ""}, on ${today}, with Trefoil ${network.version}`,
  };
  const list = Object.entries(facts).map(([term, text]) => text && [h("dt", {}, term), h("dd", {}, text)]);
  const outside = network.study ? "" : ", or leaves out so few, such as those with a zero or no value";
  const caution = `A cell is masked if it rests on fewer than ${network.minCell} patients${outside}. A difference of two counts can still be smaller: check before you publish.`;
  const title = h("div.title", {}, h("h1", {}, `${target} against ${comparator}`), tools);
  const warnings = biases(network, definition).map((text) => h("p.notice", {}, text));
  return [h("section.card", {}, title, h("dl", {}, list), network.minCell && footer(caution)), warnings];
}

function methodsCard({ cohorts, snapshot }, steps) {
  const item = (title, note, sql) => h("details", {}, h("summary", {}, title, h("small", {}, note)), h("pre.code", {}, highlight(sql)));
  const note = ({ answer, problem, isKept }) => {
    if (!answer) return isKept ? "saved earlier" : problem ? "no answer" : "not asked";
    return [duration(answer.seconds), answer.stats && `${bytes(answer.stats.bytes_sent[0])} from each party`].filter(Boolean).join(" · ");
  };
  const items = [cohorts.map(([name, sql]) => item(`The cohort ${name}`, "", sql)), steps.map((step) => item(step.title, note(step), step.sql))];
  return card("SQL", h("small", {}, "Each step can be given to ", h("code", {}, `trefoil query --snapshot ${snapshot}`)), items);
}

/** The cards of the steps that have ended. */
function findings(network, { definition, variables }, steps) {
  const names = [definition.target, definition.comparator];
  const answers = Object.fromEntries(steps.map(({ id, answer }) => [id, answer]));
  const models = [["Unadjusted", answers.crude], ["Adjusted", answers.adjusted]].filter(([, answer]) => answer);
  const ratios = ({ answer }) => answer === models.at(-1)[1] && ratiosCard("Hazard ratios", models, variables, names);
  const compared = (arm) => {
    const patients = answers.baseline && byArm(answers.baseline)[arm].patients;
    return answers.baseline ? [{ label: COMPARED, patients: Number.isNaN(patients) ? null : patients }] : [];
  };
  const cards = {
    attrition: ({ title, answer, labels, arm }) => attritionCard(title, [...stepsIn(answer, labels), ...compared(arm)], network.minCell),
    baseline: ({ title, answer }) => baselineCard(title, answer, variables, names),
    incidence: ({ title, answer }) => incidenceCard(title, answer, names),
    curves: ({ title, answer }) => curvesCard(title, answer, answers.logRank, names, network.minCell),
    balance: ({ title, answer }) => answers.baseline && balanceCard(title, answer, answers.baseline, variables, names),
    crude: ratios,
    adjusted: ratios,
  };
  return steps.map((step) => (step.problem ? card(step.title, null, problemBox(step.problem)) : step.answer && cards[step.id]?.(step)));
}

/** A cohort that was saved from a form has its attrition asked too. */
function stepsOf(views, { definition, steps }) {
  const attrition = (name, arm) => {
    const form = views.find((view) => view.name === name)?.form;
    return form?.steps ? { id: "attrition", title: `Attrition of ${name}`, sql: form.sql, labels: form.steps, arm } : [];
  };
  const own = (step) => {
    const [name, digest] = step.table ?? [];
    const earlier = views.find((view) => view.name === name);
    const makes = step.table && { name, form: { tab: "study", digest, definition } };
    const isKept = earlier && earlier.form?.digest === digest;
    // A comparison's scores follow from its table of the patients, so only that one is worth a question.
    const hasOwnScores = step.id === "scores" && earlier?.form?.tab === "study" && earlier.form.definition.name === definition.name;
    return { ...step, title: TITLES[step.id], makes, isKept, replaces: !isKept && !hasOwnScores && earlier };
  };
  return [...[definition.target, definition.comparator].flatMap(attrition), ...steps.map(own)];
}

const isDue = (network, step) => !step.isKept && (network.mayFit || !step.needsStudy);

/** The texts whose costs add up to a comparison's. Each begins with the tables that earlier steps will have made. */
export function queriesOf(network, protocol) {
  const due = stepsOf(network.views, protocol).filter((step) => isDue(network, step));
  const before = (at) => due.slice(0, at).filter((step) => step.table).map((step) => step.sql);
  return due.map((step, at) => ({ sql: [...before(at), step.sql].join(";\n"), isLater: before(at).length > 0 }));
}

function mayReplace({ name, form }) {
  const what = form?.tab === "study" ? `the comparison of ${form.definition.target} against ${form.definition.comparator}, saved as` : "the table";
  return confirm(`Replace ${what} ${name}? To keep both, cancel and give this comparison's table another name.`);
}

/** The steps of the last report. */
let lastSteps = [];

/** Takes over what the last report has of the same queries on the same tables, unless that leaves nothing to ask. */
function carryOver(due, steps) {
  let digest = steps.find((step) => step.table).table[1];
  for (const step of steps) step.key = `${(digest = step.table?.[1] ?? digest)} ${step.sql}`;
  // A withheld answer is taken over like any other.
  const endingOf = (step) => lastSteps.find((it) => it.key === step.key && !it.table && (it.answer || it.problem?.title === "No answer"));
  const rest = due.filter((step) => !endingOf(step));
  if (rest.length > 0) for (const step of due) Object.assign(step, { answer: endingOf(step)?.answer, problem: endingOf(step)?.problem });
  lastSteps = steps;
  return rest.length > 0 ? rest : due;
}

/** No answer decides what is asked next, or the parties would learn from that which was withheld. */
export async function conductStudy(app, { definition }, ask, display, signal) {
  // Another client may have replaced a cohort since the form was filled in.
  await app.refresh();
  const protocol = { ...(await api.post("study", definition, signal)), definition };
  const { network } = app;
  const [snapshot, steps] = [protocol.snapshot, stepsOf(network.views, protocol)];
  if (![null, snapshot].includes(app.snapshot())) {
    throw { message: `The cohorts are of snapshot ${snapshot}, and snapshot ${app.snapshot()} is chosen. Save them again to compare them on that.` };
  }
  if (steps.some((step) => step.replaces && !mayReplace(step.replaces))) return;
  // The same table serves another model too, so its form is noted even if it is not made again.
  for (const step of steps) if (step.isKept) await api.post("form", step.makes, signal);

  const draw = (isWhole) => {
    const save = isWhole && button("Save the report", () => saveReport(report, `${definition.name}-snapshot-${snapshot}.html`));
    const parts = [designCard(network, protocol, save), findings(network, protocol, steps), !network.mayFit && studyNotice()];
    const report = h("div.report", {}, parts, isWhole && methodsCard(protocol, steps));
    display(report);
  };
  const due = carryOver(steps.filter((step) => isDue(network, step)), steps);
  for (const [index, step] of due.entries()) {
    draw(false);
    try {
      step.answer = await ask({ sql: step.sql, snapshot, makes: step.makes }, `${index + 1} of ${due.length}: ${step.title}`);
    } catch (problem) {
      step.problem = signal.aborted ? { message: "Cancelled." } : problem;
      // Whether a table can be saved does not depend on its rows.
      if (signal.aborted || step.makes) break;
    }
  }
  draw(true);
}
