// The schema browser. All that it shows is public, and comes from the researcher's profile.

import { h, show } from "./dom.js";
import { shorten } from "./format.js";

/** The values that a column may hold, in words. */
export function domain({ range, values }) {
  return values ? values.join(", ") : range ? `${range[0]} to ${range[1]}` : "";
}

function columnItem(table, column, insert) {
  const tag = column.name === table.key ? "key" : column.name === table.order ? "order" : column.isIdentifier && "id";
  const notes = [shorten(domain(column), column.isNullable ? 26 : 40), column.isNullable && "may be NULL"].filter(Boolean).join(" · ");
  return h(
    "button.column",
    { title: domain(column), onclick: () => insert(column.sql) },
    h("span.name", {}, column.name, tag && h("span.tag", {}, tag)),
    h("span.type", {}, column.type),
    h("small", {}, notes),
  );
}

export function schemaBrowser(tables, insert) {
  const list = h("div");
  const update = () => {
    const search = field.value.trim().toLowerCase();
    const item = (table, index) => {
      const columns = table.columns.filter((column) => `${table.name}.${column.name}`.includes(search));
      const title = h("summary", {}, table.name, table.kind && h("span.tag", {}, table.kind));
      const open = search !== "" || index < 2;
      return columns.length > 0 && h("details", { open }, title, columns.map((it) => columnItem(table, it, insert)));
    };
    show(list, tables().map(item));
  };
  const field = h("input", { type: "search", placeholder: "Find a table or column", "aria-label": "Find", oninput: update });
  update();
  return { element: h("aside.schema", {}, field, list), update };
}
