// The fields of a criterion, which rules and covariates have.

import { filterLines, line, names, numberField, picker, usable, words } from "./filters.js";

/** What the schema offers to a definition. */
export function survey(network) {
  const tables = network.tables.filter((table) => table.isAboutPatients);
  const datesOf = (table) => usable(table).filter((it) => it.kind === "date" && [it.name, null].includes(table.order));
  const yearsOf = (table) => usable(table).filter((it) => it.holdsYears).map((it) => ({ table: table.name, column: it.name }));
  const dated = tables.filter((table) => table.order && datesOf(table).length > 0);
  return {
    tables,
    datesOf,
    dated,
    usual: dated.at(-1),
    years: tables.filter((table) => !table.order).flatMap(yearsOf),
    table: (name) => tables.find((table) => table.name === name),
  };
}

export const ageCriterion = (source) => ({ kind: "age", ...source, years: { from: 18, to: null } });

export function eventsCriterion(table, days = { from: 0, to: 30 }) {
  const window = table.order ? { column: table.order, days: { ...days } } : null;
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
  const choose = (name) => Object.assign(rule, eventsCriterion(form.schema.table(name), rule.window?.days));
  const howMany = numberField(form, "At least", rule, "at_least", { min: 1, max: 255, placeholder: "" });
  const { lines, more } = filterLines(form, rule.events, table);
  return {
    head: [rule.measure === "count" ? [words("at most"), numberField(form, "Cap", rule, "most", { min: 1, placeholder: "all" }), words("rows in")] : table.order ? [words("if at least"), howMany, words("in")] : words("if in"), picker(form, "Table", names(form.schema.tables), table.name, choose)],
    body: [windowLine(form, rule, table), lines],
    more,
  };
}

function ageFields(form, rule) {
  const { years } = form.schema;
  const chosen = years.find((it) => it.table === rule.table && it.column === rule.column);
  const source = picker(form, "Year", years.map((it) => [it, it.column]), chosen, (it) => Object.assign(rule, it));
  const range = [numberField(form, "From age", rule.years, "from"), words("to"), numberField(form, "To age", rule.years, "to")];
  return { head: [words("if aged"), range, years.length > 1 ? [words("by"), source] : words("at entry")] };
}

/** Its first line's fields, its other lines, and the link that adds one. */
export const criterionFields = (form, criterion) => (criterion.kind === "age" ? ageFields : eventsFields)(form, criterion);
