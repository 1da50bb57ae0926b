// A form that edits a definition. The `trefoil` process checks that, and writes the SQL that it stands for.

import * as api from "./api.js";
import { h, show } from "./dom.js";

/** A field's label, after that of the rule or the covariate that it is in. */
const nameOf = (field) => [field.closest("[role=group]"), field].filter(Boolean).map((it) => it.getAttribute("aria-label")).join(", ");

/**
 * The definition is kept under `id` for as long as the tab is open, and sent to the path `id`. `draw(form, definition)`
 * gives its fields. `prepare(reply, definition)` gives the `runner` its order; `reply` is `null` if there is no SQL.
 */
export function createForm(app, id, runner, { blank, draw, prepare, isBlank = () => false }) {
  const element = h("div.builder", { onkeydown: (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && runner.run() });
  let definition = JSON.parse(sessionStorage.getItem(id)) ?? structuredClone(blank);

  /** Gives the order for the definition as it is now, if that stands for one. */
  async function settled(signal) {
    const now = structuredClone(definition);
    const slip = element.querySelector("input:invalid");
    if (slip) throw { message: `${nameOf(slip)}: give ${slip.dataset.expected}.` };
    return prepare(isBlank(now) ? null : await api.post(id, now, signal), now);
  }
  const translate = api.latest(100, (signal) =>
    settled(signal).then(runner.prepare, (problem) => signal.aborted || runner.prepare(prepare(null), problem)),
  );
  const form = {
    element,
    settled,
    schema: app.schema,
    changed() {
      runner.suspend();
      translate();
      sessionStorage.removeItem(id);
      // A browser keeps a few megabytes, and an ATLAS definition can have more.
      const text = JSON.stringify(definition);
      if (text.length < 1e6) sessionStorage.setItem(id, text);
    },
    redraw() {
      const controls = () => [...element.querySelectorAll("select, input, button, textarea")];
      const focused = controls().indexOf(document.activeElement);
      show(element, draw(form, definition));
      controls()[focused]?.focus({ preventScroll: true });
      form.changed();
    },
    load(next) {
      definition = structuredClone(next);
      form.redraw();
    },
  };
  return form;
}
