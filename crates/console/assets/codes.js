// Codes by name: a search of the public table that names them, and the names of those that a condition has.

import * as api from "./api.js";
import { h, problemBox, show } from "./dom.js";
import { count, listText } from "./format.js";

/** `field` has the filter's codes as they are typed or pasted. */
export function codeFinder(form, table, filter, field) {
  const [chosen, matches] = [h("span.chips"), h("div.matches")];
  const ask = (place, wanted, signal, use) =>
    api.post("codes", { table, column: filter.column, ...wanted }, signal).then(use, (problem) => signal.aborted || show(place, problemBox(problem)));
  const nameOf = (code) => (Object.hasOwn(filter.names ?? {}, code) ? filter.names[code] : null);

  function drawChosen() {
    const chip = (code) => {
      const attributes = { type: "button", title: "Remove this code", onclick: () => toggle({ code }) };
      return h(nameOf(code) ? "button.chip" : "button.chip.unknown", attributes, `${nameOf(code) ?? "no such name"} (${code}) ×`);
    };
    show(chosen, filter.values.map(chip));
    for (const match of matches.querySelectorAll("button")) match.setAttribute("aria-pressed", filter.values.includes(match.value));
  }

  function toggle({ code, name }) {
    filter.values = filter.values.includes(code) ? filter.values.filter((it) => it !== code) : [...filter.values, code];
    filter.names = Object.fromEntries(filter.values.map((it) => [it, it === code ? name : nameOf(it)]).filter(([, known]) => known));
    field.value = listText(filter.values);
    drawChosen();
    form.changed();
  }

  const lookUp = api.latest(200, (signal) =>
    ask(chosen, { codes: filter.values }, signal, ({ codes }) => {
      if (!chosen.isConnected) return;
      filter.names = Object.fromEntries(codes.map(({ code, name }) => [code, name]));
      drawChosen();
      form.changed();
    }),
  );
  const option = (it) => h("button", { type: "button", value: it.code, onclick: () => toggle(it) }, it.name, h("small", {}, [it.code, ...it.details].join(" · ")));
  const find = api.latest(200, (signal) => {
    if (search.value.trim() === "") return show(matches);
    show(matches, h("small", {}, "Searching. The first search fetches the vocabulary."));
    ask(matches, { words: search.value }, signal, (found) => {
      const rest = found.matches - found.codes.length;
      const note = found.matches === 0 ? "No name has these words." : rest > 0 && `And at least ${count(rest)} more. Add a word.`;
      show(matches, found.codes.map(option), note && h("small", {}, note));
      drawChosen();
    });
  });
  const search = h("input", { type: "search", "aria-label": "Find codes by name", placeholder: "Find codes by name", oninput: find });
  field.addEventListener("input", lookUp);
  (filter.values.every(nameOf) ? drawChosen : lookUp)();
  return h("div.finder", {}, chosen, search, matches);
}
