// The cohort builder. It only edits a definition; the `trefoil` process checks that, and writes the SQL.

import { ageCriterion, criterionFields, eventsCriterion } from "./criteria.js";
import { card, h, iconButton } from "./dom.js";
import { adder, filterLines, line, listField, names, picker, remover, usable, words } from "./filters.js";
import { definitionTab } from "./definition.js";

const CUTS = { pattern: String.raw`[\s,]*(-?\d{1,9}\s*(,[\s,]*|$))*`, "data-expected": "the first number of each band, as in 18, 45, 65" };
/** A slip stays as it was typed, so that the field still shows it when the form is drawn again. */
const cutOf = (text) => (/^-?\d+$/.test(text) ? Number(text) : text);

function entryCard(form, cohort) {
  const { dated, table } = form.schema;
  const dropStrata = () => (cohort.strata = cohort.strata.filter((stratum) => stratum.table !== cohort.entry.table));
  const another = () => {
    dropStrata();
    return { table: dated[0].name, filters: [] };
  };
  const block = (entry, index) => {
    const choose = (name) => {
      dropStrata();
      Object.assign(entry, { table: name, filters: [] });
    };
    const { lines, more } = filterLines(form, entry, table(entry.table));
    const source = picker(form, "Entry table", names(dated), entry.table, choose);
    const head = index === 0 ? line("first in", source) : line(h("b", {}, "or in"), source, remover(form, "Remove this alternative", cohort.or, entry));
    return h("div.alternative", {}, head, lines, line(null, more, index === cohort.or.length && adder(form, "or", cohort.or, another)));
  };
  return card("Entry event", h("small", {}, "Its date is day 0"), [cohort.entry, ...(cohort.or ??= [])].map(block));
}

function ruleBox(form, rules, rule, index) {
  const moveUp = () => {
    rules.splice(index - 1, 2, rule, rules[index - 1]);
    form.redraw();
  };
  const effect = picker(form, "Effect", [[false, "Include"], [true, "Exclude"]], rule.excludes, (it) => (rule.excludes = it));
  const tools = h("span.tools", {}, index > 0 && iconButton("Move up", "↑", moveUp), remover(form, "Remove this rule", rules, rule));
  const block = (criterion, place) => {
    const { head, body, more } = criterionFields(form, criterion);
    const first =
      place === 0
        ? h("div.line", {}, h("span.badge", {}, `${index + 1}`), effect, head, tools)
        : line(h("b", {}, "or"), head, remover(form, "Remove this alternative", rule.or, criterion));
    const another = place === rule.or.length && adder(form, "or", rule.or, () => eventsCriterion(form.schema.usual, rule.window?.days));
    return h("div.alternative", {}, first, body, (more || another) && line(null, more, another));
  };
  const attributes = { role: "group", "aria-label": `Rule ${index + 1}` };
  return h(`div.rule.${rule.excludes ? "excludes" : "includes"}`, attributes, [rule, ...(rule.or ??= [])].map(block));
}

function rulesCard(form, { rules }) {
  const { usual, years } = form.schema;
  const adders = [
    adder(form, "events", rules, () => ({ excludes: false, ...eventsCriterion(usual) })),
    years.length > 0 && adder(form, "age", rules, () => ({ excludes: false, ...ageCriterion(years[0]) })),
  ];
  const boxes = rules.map((rule, index) => ruleBox(form, rules, rule, index));
  return card("Rules", adders, rules.length > 0 ? boxes : h("p.hint", {}, "Include or exclude patients, step by step."));
}

/** Every stratum that could be chosen, with its label. */
function possibleStrata({ tables, years }, entryTable) {
  const of = (table) =>
    usable(table)
      .filter((column) => column.hasFewValues || column.kind === "number")
      .map((column) => ({
        label: `${table.name}.${column.name}`,
        isNumber: column.kind === "number",
        stratum: { kind: "column", table: table.name, column: column.name, cuts: [] },
      }));
  const age = (it) => ({ label: `age, by ${it.column}`, isNumber: true, stratum: { kind: "age", ...it, cuts: [18, 45, 65, 80] } });
  const columns = tables.filter((table) => !table.order || table.name === entryTable).flatMap(of);
  return [{ label: "year of entry", stratum: { kind: "year" } }, ...years.map(age), ...columns];
}

function strataCard(form, { entry, or, strata }) {
  const possible = possibleStrata(form.schema, or.length === 0 && entry.table);
  const stratumLine = (stratum, index) => {
    const chosen = possible.find((it) => ["kind", "table", "column"].every((field) => it.stratum[field] === stratum[field]));
    return line(
      index === 0 ? "by" : "and",
      picker(form, "Stratum", possible.map((it) => [it, it.label]), chosen, (it) => (strata[index] = it.stratum)),
      chosen.isNumber && [words("cut at"), listField(form, "Cuts", stratum, "cuts", "no bands", cutOf, CUTS)],
      remover(form, "Remove this stratum", strata, stratum),
    );
  };
  const more = strata.length < 3 && adder(form, "stratum", strata, () => ({ kind: "year" }));
  return card("Strata", more, strata.length > 0 ? strata.map(stratumLine) : h("p.hint", {}, "Count those who remain by group."));
}

export function cohortTab(app) {
  const [first] = app.schema.dated;
  if (!first) return { elements: h("p.empty.alone", {}, "A cohort needs a table that is indexed by patient and date. This schema has none.") };
  return definitionTab(app, "cohort", {
    blank: { entry: { table: first.name, filters: [] }, rules: [], strata: [] },
    draw: (form, cohort) => [entryCard(form, cohort), rulesCard(form, cohort), strataCard(form, cohort)],
    advice: "Define a cohort, and run it to see how many patients each step leaves.",
  });
}
