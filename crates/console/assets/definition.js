// The tab of a cohort's definition, the builder's or ATLAS's: it is run for its attrition, or saved under a name.

import * as api from "./api.js";
import { cohortCards, stepsIn, strataIn } from "./attrition.js";
import { button, card, h, iconButton, problemBox, show } from "./dom.js";
import { createForm } from "./form.js";
import { createRunner } from "./runner.js";
import { highlight } from "./sql.js";

const KEPT_RUNS = 4;

/** With no `query`, the table is dropped. */
async function save(app, name, query, form) {
  const sql = await api.post("saving", { name, query });
  await api.run({ sql, snapshot: app.snapshot(), makes: form && { name, form } }, undefined, () => {});
  await app.refresh();
}

/** A list of saved tables, to open again or to drop. */
export function savedCard(app, title, tables, tools) {
  const fault = h("div");
  // A comparison can have a second table, of its scores.
  const comparisons = app.network.views.filter((view) => view.form?.tab === "study");
  const item = ({ name, snapshot, form }) => {
    const dropAll = async () => {
      for (const view of comparisons) if (view.form.definition.name === name && view.name !== name) await save(app, view.name);
      await save(app, name);
    };
    const needs = ({ target, comparator, outcomes, censors }) => [target, comparator, ...[...outcomes, ...censors].map((it) => it.name)].includes(name);
    const users = [...new Set(comparisons.map((view) => view.form.definition).filter(needs).map((it) => it.name))];
    const warning = users.length > 0 ? ` These comparisons cannot run again without it: ${users.join(", ")}.` : "";
    const drop = () => confirm(`Drop the table ${name}?${warning}`) && dropAll().catch((problem) => show(fault, problemBox(problem)));
    const open = form?.definition && button("Open", () => app.open(form.tab, form.definition, name), "link");
    const actions = h("span.tools", {}, open, iconButton(`Drop ${name}`, "×", drop));
    return h("div.line", { role: "group", "aria-label": name }, h("b", {}, name), h("span.tag", {}, `snapshot ${snapshot}`), actions);
  };
  return tables.length > 0 && card(title, tools, tables.map(item), fault);
}

export function definitionTab(app, tab, { draw, advice, ...options }) {
  let runs = [];
  /** The strata are asked whatever becomes of the steps, or the parties would learn from that which was withheld. */
  async function conduct(order, ask, display, signal) {
    const { sql, strata, steps, definition, cohort } = order;
    const ending = (...given) => ask(...given).catch((problem) => (signal.aborted ? Promise.reject(problem) : problem));
    const answer = await ending({ sql, cohort }, strata && "Steps");
    const groups = strata && (await ending({ sql: strata, cohort }, "Strata"));
    if (!answer.rows) throw answer;
    const { snapshot } = answer.stats;
    const earlier = runs.filter((run) => run.sql !== sql || run.snapshot !== snapshot);
    runs = [{ sql, snapshot, steps: stepsIn(answer, steps), strata: groups?.rows && strataIn(groups, definition.strata) }, ...earlier].slice(0, KEPT_RUNS);
    display(cohortCards(answer, steps, app.network.minCell, definition.strata ?? [], groups, runs));
  }
  const queriesOf = (order) => [order.sql, order.strata].filter(Boolean).map((sql) => ({ sql }));
  const runner = createRunner(app, { conduct, queriesOf, placeholder: h("p.empty", {}, advice) });
  const [name, outcome, sqlCards] = [h("input", { "aria-label": "Cohort's name", placeholder: "Name this cohort" }), h("span.words"), h("div.cards")];
  const sqlCard = (title, sql) => sql && card(title, button("Open in the editor", () => app.open("sql", sql)), h("pre.code", {}, highlight(sql)));

  const keep = button("Save", async () => {
    const [chosen, order] = [name.value.trim(), await form.settled().catch(() => null)];
    if (!order) return show(outcome, "Finish the definition first.");
    if (app.network.views.some((view) => view.name === chosen) && !confirm(`Replace ${chosen}?`)) return;
    keep.disabled = true;
    try {
      await save(app, chosen, order.members, { tab, definition: order.definition, sql: order.sql, steps: order.steps });
      show(outcome, `Saved as ${chosen}. Compare it, or name it in any query.`);
    } catch (problem) {
      show(outcome, problemBox(problem));
    }
    keep.disabled = false;
  });
  const load = (definition, saved = "") => {
    name.value = saved;
    form.load(definition);
  };
  const form = createForm(app, tab, runner, {
    ...options,
    draw: (...given) => [draw(...given), savedCard(app, "Saved cohorts", app.cohorts(), button("New", () => load(options.blank), "link"))],
    prepare(query, definition) {
      show(sqlCards, sqlCard("Its SQL", query?.sql), sqlCard("The SQL of its strata", query?.strata));
      if (query?.members !== lastMembers) show(outcome);
      lastMembers = query?.members;
      return query && { ...query, definition, cohort: tab === "cohort" ? definition : null };
    },
  });
  let lastMembers;
  form.redraw();
  const top = h("section.card.flush", {}, runner.bar, h("div.bar.saving", {}, name, keep, outcome));
  return { elements: [form.element, h("div.work", {}, top, runner.output, sqlCards)], load, update: form.redraw };
}
