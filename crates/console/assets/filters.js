// The cohort builder's fields. Each changes its part of the definition in place, and then tells `form`:
// `form.changed()` if only a value changed, and `form.redraw()` if the fields did.

import { codeFinder } from "./codes.js";
import { button, h, iconButton, select } from "./dom.js";
import { listText, listValues } from "./format.js";
import { domain } from "./schema.js";

const TESTS = {
  is: "is",
  is_not: "is not",
  is_under: "is or is under",
  at_least: "is at least",
  at_most: "is at most",
  starts_with: "starts with",
  is_missing: "is missing",
  is_known: "is known",
};
/** A longer list of allowed values is typed, not picked. */
const MOST_CHIPS = 12;

export const names = (items) => items.map((item) => item.name);
export const line = (lead, ...fields) => h("div.line", {}, h("span.lead", {}, lead), fields);
export const words = (text) => h("span.words", {}, text);
export const usable = (table) => table.columns.filter((column) => !column.isIdentifier);

/** A list whose choice changes the fields that follow it. */
export function picker(form, label, options, chosen, choose) {
  return select(label, options, chosen, (value) => {
    choose(value);
    form.redraw();
  });
}

export function adder(form, label, list, make) {
  const add = () => {
    list.push(make());
    form.redraw();
  };
  return button(`+ ${label}`, add, "link");
}

export function remover(form, label, list, item) {
  return iconButton(label, "×", () => {
    list.splice(list.indexOf(item), 1);
    form.redraw();
  });
}

/** A number at `owner[field]`. An empty field is `null`, and is allowed only if its placeholder says what that means. */
export function numberField(form, label, owner, field, attributes = {}) {
  const oninput = ({ target }) => {
    owner[field] = target.value === "" ? null : Number(target.value);
    form.changed();
  };
  const given = { min: -32767, max: 32767, placeholder: "any", ...attributes };
  const expected = `${given.step ? "a number" : "a whole number"} from ${given.min} to ${given.max}`;
  return h("input.short", { type: "number", "aria-label": label, value: owner[field], required: !given.placeholder, "data-expected": expected, oninput, ...given });
}

export function textField(form, label, owner, field, attributes = {}) {
  const oninput = ({ target }) => {
    owner[field] = target.value;
    form.changed();
  };
  return h("input.wide", { "aria-label": label, value: owner[field], oninput, onblur: (event) => event.target.validity.badInput && oninput(event), ...attributes });
}

export function checkbox(form, label, owner, field) {
  const onchange = ({ target }) => {
    owner[field] = target.checked;
    form.changed();
  };
  return h("label.check", {}, h("input", { type: "checkbox", checked: owner[field], onchange }), label);
}

/** Values with commas between them, at `owner[field]`. */
export function listField(form, label, owner, field, placeholder, parse = String, attributes = {}) {
  const oninput = ({ target }) => {
    owner[field] = listValues(target.value).map(parse);
    form.changed();
  };
  return h("input.wide", { "aria-label": label, value: listText(owner[field]), placeholder, title: placeholder, oninput, ...attributes });
}

function testsFor({ kind, values, isNullable, hasHierarchy }) {
  const order = kind === "boolean" || (kind === "text" && values) ? [] : ["at_least", "at_most"];
  const prefix = kind === "text" && !values ? ["starts_with"] : [];
  const nulls = isNullable ? ["is_missing", "is_known"] : [];
  const isTime = kind === "date" || kind === "timestamp";
  return isTime ? [...order, "is", ...nulls] : [...(hasHierarchy && !values ? ["is_under"] : []), "is", "is_not", ...prefix, ...order, ...nulls];
}

const filterOn = (column) => ({ column: column.name, test: testsFor(column)[0], values: [], names: {} });

function valueField(form, filter, column) {
  if (["is_missing", "is_known"].includes(filter.test)) return null;
  const values = column.kind === "boolean" ? ["true", "false"] : column.values;
  if (!values || column.hasNames || values.length > MOST_CHIPS || !["is", "is_not"].includes(filter.test)) {
    return listField(form, "Values", filter, "values", domain(column) || 'one, another, "one, with a comma"');
  }
  const chip = (value) => {
    const onclick = ({ target }) => {
      filter.values = values.filter((it) => filter.values.includes(it) !== (it === value));
      target.setAttribute("aria-pressed", filter.values.includes(value));
      form.changed();
    };
    return h("button.chip", { type: "button", "aria-pressed": `${filter.values.includes(value)}`, onclick }, value);
  };
  return h("span.chips", {}, values.map(chip));
}

/** The lines that narrow `events` down, and the link that adds one. */
export function filterLines(form, events, table) {
  const columns = usable(table);
  const named = (name) => columns.find((column) => column.name === name);
  const filterLine = (filter, index) => {
    const column = named(filter.column);
    const tests = testsFor(column).map((test) => [test, TESTS[test]]);
    const field = valueField(form, filter, column);
    const fields = line(
      index === 0 ? "where" : "and",
      picker(form, "Column", names(columns), filter.column, (name) => Object.assign(filter, filterOn(named(name)))),
      picker(form, "Test", tests, filter.test, (test) => (filter.test = test)),
      field,
      remover(form, "Remove this condition", events.filters, filter),
    );
    const takesCodes = column.hasNames && ["is", "is_not", "is_under"].includes(filter.test);
    return [fields, takesCodes && line(null, codeFinder(form, table.name, filter, field))];
  };
  const first = columns.find((column) => column.hasNames) ?? columns[0];
  return { lines: events.filters.map(filterLine), more: first && adder(form, "condition", events.filters, () => filterOn(first)) };
}
