// The cohort builder. It only edits a definition; the `trefoil` process checks that, and writes the SQL.

import * as api from "./api.js";
import { cohortCards } from "./attrition.js";
import { button, card, h, iconButton, show } from "./dom.js";
import { adder, filterLines, listField, numberField, picker, remover, usable } from "./filters.js";
import { createRunner } from "./runner.js";
import { highlight } from "./sql.js";

/** What the schema offers to a definition. */
function survey(network) {
  const tables = network.tables.filter((table) => table.isAboutPatients);
  const datesOf = (table) => usable(table).filter((it) => it.kind === "date" && [it.name, null].includes(table.order));
  const yearsOf = (table) => usable(table).filter((it) => it.holdsYears).map((it) => ({ table: table.name, column: it.name }));
  return {
    tables,
    datesOf,
    dated: tables.filter((table) => table.order && datesOf(table).length > 0),
    years: tables.filter((table) => !table.order).flatMap(yearsOf),
    table: (name) => tables.find((table) => table.name === name),
  };
}

const names = (items) => items.map((item) => item.name);
const line = (lead, ...fields) => h("div.line", {}, h("span.lead", {}, lead), fields);
const words = (text) => h("span.words", {}, text);

function entryCard(form, cohort) {
  const choose = (table) => {
    cohort.strata = cohort.strata.filter((stratum) => stratum.table !== cohort.entry.table);
    cohort.entry = { table, filters: [] };
  };
  const { lines, more } = filterLines(form, cohort.entry, form.schema.table(cohort.entry.table));
  const table = picker(form, "Entry table", names(form.schema.dated), cohort.entry.table, choose);
  return card("Entry event", h("small", {}, "Its date is day 0"), line("first in", table), lines, more);
}

function eventsRule(table) {
  const window = table.order ? { column: table.order, days: { from: 0, to: 30 } } : null;
  return { kind: "events", events: { table: table.name, filters: [] }, at_least: 1, window };
}

function windowLine(form, rule, table) {
  const dates = names(form.schema.datesOf(table));
  const choose = (column) => (rule.window = column && { days: { from: 0, to: 30 }, ...rule.window, column });
  const options = [[null, "at any time"], ...dates.map((name) => [name, name])];
  const days = rule.window && [
    words("on day"),
    numberField(form, "From day", rule.window.days, "from"),
    words("to"),
    numberField(form, "To day", rule.window.days, "to"),
  ];
  return dates.length > 0 && line("when", picker(form, "Date", options, rule.window?.column ?? null, choose), days);
}

function eventsFields(form, rule) {
  const table = form.schema.table(rule.events.table);
  const choose = (name) => Object.assign(rule, eventsRule(form.schema.table(name)));
  const howMany = numberField(form, "At least", rule, "at_least", { min: 1, max: 255, placeholder: "" });
  const { lines, more } = filterLines(form, rule.events, table);
  return {
    head: [table.order ? [words("if at least"), howMany, words("in")] : words("if in"), picker(form, "Table", names(form.schema.tables), table.name, choose)],
    body: [windowLine(form, rule, table), lines, more],
  };
}

function ageFields(form, rule) {
  const { years } = form.schema;
  const chosen = years.find((it) => it.table === rule.table && it.column === rule.column);
  const source = picker(form, "Year", years.map((it) => [it, it.column]), chosen, (it) => Object.assign(rule, it));
  const range = [numberField(form, "From age", rule.years, "from"), words("to"), numberField(form, "To age", rule.years, "to")];
  return { head: [words("if aged"), range, years.length > 1 ? [words("by"), source] : words("at entry")] };
}

function ruleBox(form, rules, rule, index) {
  const { head, body } = (rule.kind === "age" ? ageFields : eventsFields)(form, rule);
  const moveUp = () => {
    rules.splice(index - 1, 2, rule, rules[index - 1]);
    form.redraw();
  };
  const effect = picker(form, "Effect", [[false, "Include"], [true, "Exclude"]], rule.excludes, (it) => (rule.excludes = it));
  const tools = h("span.tools", {}, index > 0 && iconButton("Move up", "↑", moveUp), remover(form, "Remove this rule", rules, rule));
  const attributes = { role: "group", "aria-label": `Rule ${index + 1}` };
  const first = h("div.line", {}, h("span.badge", {}, `${index + 1}`), effect, head, tools);
  return h(`div.rule.${rule.excludes ? "excludes" : "includes"}`, attributes, first, body);
}

function rulesCard(form, { rules }) {
  const { dated, years } = form.schema;
  const adders = [
    adder(form, "events", rules, () => ({ excludes: false, ...eventsRule(dated.at(-1)) })),
    years.length > 0 && adder(form, "age", rules, () => ({ excludes: false, kind: "age", ...years[0], years: { from: 18, to: null } })),
  ];
  const boxes = rules.map((rule, index) => ruleBox(form, rules, rule, index));
  return card("Rules", adders, rules.length > 0 ? boxes : h("p.hint", {}, "Include or exclude patients, step by step."));
}

/** Every stratum that could be chosen, with its label. */
function possibleStrata({ tables, years }, entry) {
  const of = (table) =>
    usable(table)
      .filter((column) => column.hasFewValues || column.kind === "number")
      .map((column) => ({
        label: `${table.name}.${column.name}`,
        isNumber: column.kind === "number",
        stratum: { kind: "column", table: table.name, column: column.name, cuts: [] },
      }));
  const age = (it) => ({ label: `age, by ${it.column}`, isNumber: true, stratum: { kind: "age", ...it, cuts: [18, 45, 65, 80] } });
  const columns = tables.filter((table) => !table.order || table.name === entry.table).flatMap(of);
  return [{ label: "year of entry", stratum: { kind: "year" } }, ...years.map(age), ...columns];
}

function strataCard(form, { entry, strata }) {
  const possible = possibleStrata(form.schema, entry);
  const stratumLine = (stratum, index) => {
    const chosen = possible.find((it) => ["kind", "table", "column"].every((field) => it.stratum[field] === stratum[field]));
    return line(
      index === 0 ? "by" : "and",
      picker(form, "Stratum", possible.map((it) => [it, it.label]), chosen, (it) => (strata[index] = it.stratum)),
      chosen.isNumber && [words("cut at"), listField(form, "Cuts", stratum, "cuts", "no bands", Number)],
      remover(form, "Remove this stratum", strata, stratum),
    );
  };
  const more = strata.length < 3 && adder(form, "stratum", strata, () => ({ kind: "year" }));
  return card("Strata", more, strata.length > 0 ? strata.map(stratumLine) : h("p.hint", {}, "Count those who remain by group."));
}

export function cohortTab(network, snapshot, openInEditor) {
  const schema = survey(network);
  if (schema.dated.length === 0) {
    return { elements: h("p.empty.alone", {}, "A cohort needs a table that is indexed by patient and date. This schema has none.") };
  }
  const [builder, sql] = [h("div.builder"), h("pre.code")];
  const cards = (answer, order) => cohortCards(answer, order.steps, network.minCell, order.cohort.strata);
  const placeholder = h("p.empty", {}, "Define a cohort on the left, and run it to see how many patients each step leaves.");
  const runner = createRunner({ snapshot, cards, placeholder });
  let cohort;

  const translate = api.latest(100, async (signal) => {
    try {
      const query = await api.post("cohort", cohort, signal);
      show(sql, highlight(query.sql));
      runner.prepare({ ...query, cohort: structuredClone(cohort) });
    } catch (problem) {
      if (signal.aborted) return;
      show(sql);
      runner.prepare(null, problem);
    }
  });
  const form = {
    schema,
    changed() {
      sessionStorage.setItem("cohort", JSON.stringify(cohort));
      runner.suspend();
      translate();
    },
    redraw() {
      const controls = () => [...builder.querySelectorAll("select, input, button")];
      const focused = controls().indexOf(document.activeElement);
      show(builder, entryCard(form, cohort), rulesCard(form, cohort), strataCard(form, cohort));
      controls()[focused]?.focus();
      form.changed();
    },
  };
  const load = (definition) => {
    cohort = definition;
    form.redraw();
  };
  load(JSON.parse(sessionStorage.getItem("cohort")) ?? { entry: { table: schema.dated[0].name, filters: [] }, rules: [], strata: [] });
  builder.addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && runner.run());

  const sqlCard = card("Its SQL", button("Open in the editor", () => openInEditor(sql.textContent)), sql);
  return { elements: [builder, h("div.work", {}, h("section.card.flush", {}, runner.bar), runner.output, sqlCard)], load };
}
