// The form of a comparison: two saved cohorts, an outcome, the follow-up, and what to adjust for.

import { criterionFields, eventsCriterion } from "./criteria.js";
import { savedCard } from "./definition.js";
import { card, h } from "./dom.js";
import { adder, checkbox, filterLines, line, names, numberField, picker, remover, textField, usable, words } from "./filters.js";
import { createForm } from "./form.js";
import { ADJUSTMENTS, conductStudy, queriesOf, studyNotice } from "./report.js";
import { createRunner } from "./runner.js";

const YEAR_BEFORE = { from: -365, to: -1 };

const datesIn = (table) => names(usable(table).filter((column) => column.kind === "date"));
const soundsFinal = (name) => /^deaths?$/i.test(name);
const eventsIn = (table) => {
  const dates = datesIn(table);
  const column = dates.includes(table.order) ? table.order : dates[0];
  return { kind: "events", events: { table: table.name, filters: [] }, column, is_final: !table.order || soundsFinal(table.name) };
};
const needsStudy = (app) => app.network.minCell && h(`span.tag.${app.network.mayFit ? "good" : "warning"}`, {}, app.network.mayFit ? "under your study" : "needs a study");

function cohortsCard(app, form, study) {
  const choice = (label, field) => {
    const known = names(app.cohorts());
    const options = known.includes(study[field]) ? known : [[study[field], "choose a saved cohort"], ...known];
    return picker(form, label, options, study[field], (name) => (study[field] = name));
  };
  const note = app.cohorts().length < 2 ? "Save two cohorts first, under Cohort or ATLAS." : "A patient of both counts in the one entered first, and in neither if that was on one day.";
  return card("Cohorts", null, line("target", choice("Target", "target"), words("against"), choice("Comparator", "comparator")), h("div.footer", {}, note));
}

/** The fields of the outcomes, or of what ends the follow-up. */
function occurrences(app, form, list, label, leadOf) {
  const tables = form.schema.tables.filter((table) => datesIn(table).length > 0);
  const sources = [...names(tables), ...app.cohorts().map(({ name }) => [name, `cohort ${name}`])];
  return list.map((it, index) => {
    const choose = (name) => (list[index] = form.schema.table(name) ? eventsIn(form.schema.table(name)) : { kind: "cohort", name, is_final: soundsFinal(name) });
    const table = it.events && form.schema.table(it.events.table);
    const isGone = !table && !names(app.cohorts()).includes(it.name);
    const source = picker(form, "Table", isGone ? [it.name, ...sources] : sources, table?.name ?? it.name, choose);
    const date = table && [words("by"), picker(form, "Date", datesIn(table), it.column, (column) => (it.column = column))];
    const { lines, more } = table ? filterLines(form, it.events, table) : {};
    const head = line(leadOf(index), source, date, remover(form, "Remove this event", list, it));
    it.is_final ??= Boolean(table && !table.order);
    const final = line(null, checkbox(form, "an earlier one leaves no day at risk, as death does", it, "is_final"));
    return h("div.alternative", { role: "group", "aria-label": `${label} ${index + 1}` }, head, lines, final, more && line(null, more));
  });
}

function outcomeCard(app, form, { outcomes }) {
  const fields = occurrences(app, form, outcomes, "Outcome", (index) => (index === 0 ? "first in" : h("b", {}, "or in")));
  return card("Outcome", [h("small", {}, "From day 1 on"), adder(form, "or", outcomes, () => eventsIn(form.schema.dated[0]))], fields);
}

function followUpCard(app, form, study) {
  const { tables, dated } = form.schema;
  const likely = tables.find((table) => !table.order && datesIn(table).length > 0) ?? dated[0];
  const hasExit = app.cohorts().some(({ name, columns }) => [study.target, study.comparator].includes(name) && columns.length > 2);
  return card(
    "Follow-up",
    adder(form, "censoring event", study.censors, () => eventsIn(likely)),
    line("for", numberField(form, "Days", study, "days", { min: 1, placeholder: "" }), words("days, and not past"), textField(form, "Last day", study, "last_day", { type: "date", "data-expected": "a whole date, or none" })),
    hasExit && line(null, checkbox(form, "until the patient leaves the cohort", study, "ends_at_exit")),
    occurrences(app, form, study.censors, "Censoring", () => "until"),
    line("curves", words("at"), numberField(form, "Points", study, "points", { min: 1, max: 60, placeholder: "" }), words("evenly spaced days")),
  );
}

function covariatesCard(form, { covariates }) {
  const { tables, dated, years } = form.schema;
  const box = (covariate, index) => {
    const { measure } = covariate;
    const { head, body, more } = covariate.events ? criterionFields(form, covariate) : {};
    const label = textField(form, "Label", covariate, "label", { placeholder: "Its label in the report" });
    const kind = words({ age: "age at entry", year: "year of entry", flag: "yes or no", count: "a count" }[measure]);
    const first = h("div.line", {}, h("span.badge", {}, `${index + 1}`), label, kind, remover(form, "Remove this covariate", covariates, covariate));
    const attributes = { role: "group", "aria-label": `Covariate ${index + 1}` };
    return h("div.rule.covariate", attributes, first, head && line(measure === "flag" ? "yes" : "count", head), body, more && line(null, more));
  };
  const person = tables.find((table) => !table.order);
  const add = (name, make) => adder(form, name, covariates, () => ({ label: "", ...make() }));
  const adders = [
    years.length > 0 && add("age", () => ({ label: "Age", measure: "age", ...years[0] })),
    person && add("trait", () => ({ measure: "flag", ...eventsCriterion(person) })),
    add("history", () => ({ measure: "flag", ...eventsCriterion(dated[0], YEAR_BEFORE) })),
    add("count", () => ({ measure: "count", most: 10, ...eventsCriterion(dated[0], YEAR_BEFORE) })),
    add("year", () => ({ label: "Year of entry", measure: "year" })),
  ];
  return card("Covariates", adders, covariates.length > 0 ? covariates.map(box) : h("p.hint", {}, "They make Table 1, and the estimate is adjusted for them."));
}

function adjustmentCard(app, form, study) {
  const way = picker(form, "Adjustment", Object.entries(ADJUSTMENTS), study.adjustment.by, (by) => (study.adjustment.by = by));
  const caliper = numberField(form, "Caliper", study.adjustment, "caliper", { min: 0, max: 1, step: "any", placeholder: "" });
  return card("Cox model", needsStudy(app), line("with", way, study.adjustment.by === "matching" && [words("within"), caliper]));
}

function tableCard(app, form, study) {
  const room = numberField(form, "Room", study, "max_rows", { min: 1, max: 2 ** 21, placeholder: "", class: "long" });
  const note = "The parties see that room, and the models cost by it. Choose it from counts that you may publish. More patients fail every step.";
  return card(
    "Table of the patients",
    null,
    line("named", textField(form, "Table's name", study, "name"), app.network.mayFit && [words("with room for"), room, words("patients")]),
    app.network.mayFit && h("div.footer", {}, note),
  );
}

export function studyTab(app) {
  const [first] = app.schema.dated;
  if (!first) return { elements: h("p.empty.alone", {}, "A comparison needs a table that is indexed by patient and date.") };
  const advice = h("p.empty", {}, "Choose two cohorts and an outcome. Run gives Table 1, incidence, survival curves and hazard ratios.");
  const runner = createRunner(app, {
    conduct: (...given) => conductStudy(app, ...given),
    queriesOf: (order) => queriesOf(app.network, order),
    placeholder: [!app.network.mayFit && studyNotice(), advice],
  });
  const follow = { days: 365, last_day: "", ends_at_exit: true, censors: [], points: 6 };
  const analysis = { covariates: [], adjustment: { by: "terms", caliper: 0.01 }, name: "analytic", max_rows: 4096 };
  const form = createForm(app, "study", runner, {
    blank: { target: null, comparator: null, outcomes: [eventsIn(first)], ...follow, ...analysis },
    isBlank: ({ target, comparator }) => target === null || comparator === null,
    draw: (form, study) => [
      [cohortsCard, outcomeCard, followUpCard].map((part) => part(app, form, study)),
      covariatesCard(form, study),
      [adjustmentCard, tableCard].map((part) => part(app, form, study)),
      savedCard(app, "Saved comparisons", app.network.views.filter((view) => view.form?.tab === "study" && view.form.definition.name === view.name)),
    ],
    prepare: (protocol, definition) => protocol && { ...protocol, definition },
  });
  form.redraw();
  return { elements: [form.element, h("div.work", {}, h("section.card.flush", {}, runner.bar), runner.output)], load: form.load, update: form.redraw };
}
