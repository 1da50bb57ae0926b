// Puts the tabs together.

import * as api from "./api.js";
import { atlasTab } from "./atlas.js";
import { cohortTab } from "./cohort.js";
import { survey } from "./criteria.js";
import { h, problemBox, show } from "./dom.js";
import { plural } from "./format.js";
import { showHistory } from "./history.js";
import { answerCards } from "./results.js";
import { createRunner } from "./runner.js";
import { schemaBrowser } from "./schema.js";
import { createEditor } from "./sql.js";
import { studyTab } from "./study.js";

const byId = (id) => document.getElementById(id);
const tabs = [...document.querySelectorAll("[role=tab]")];

function openTab(id) {
  for (const tab of tabs) {
    const panel = byId(tab.getAttribute("aria-controls"));
    panel.hidden = panel.id !== id;
    tab.setAttribute("aria-selected", !panel.hidden);
  }
  sessionStorage.setItem("tab", id);
}

/** A query that any schema and the policy allow. */
function firstQuery({ tables }) {
  const table = tables.find((it) => it.isAboutPatients && it.order) ?? tables[0];
  const key = table.columns.find((column) => column.name === table.key);
  const group = table.columns.find((column) => column.values) ?? table.columns.find((column) => column.hasFewValues);
  const total = key ? `COUNT(DISTINCT ${key.sql}) AS patients` : "COUNT(*)";
  if (!group) return `SELECT ${total}\nFROM ${table.sql}`;
  return `SET small_cells = 'suppress';\nSELECT ${group.sql}, ${total}\nFROM ${table.sql}\nGROUP BY 1\nORDER BY 1`;
}

function sqlTab(app) {
  const runner = createRunner(app, { cards: answerCards, mark: (span) => editor.mark(span) });
  const relations = () => [...app.network.tables, ...app.network.views];
  const editor = createEditor(relations, runner.run, (sql) => {
    sessionStorage.setItem("sql", sql);
    runner.prepare(sql.trim() ? { sql } : null);
  });
  editor.set(sessionStorage.getItem("sql") || firstQuery(app.network));
  const work = h("div.work", {}, h("section.card.flush", {}, editor.element, runner.bar), runner.output);
  const browser = schemaBrowser(relations, editor.insert);
  return { elements: [browser.element, work], load: editor.set, update: browser.update };
}

/** The choice of a snapshot lasts as long as the browser's tab, like the forms. It is back before anything can be asked. */
function restoreSnapshot() {
  const [list, chosen] = [byId("snapshot"), sessionStorage.getItem("snapshot")];
  if (chosen) list.append(h("option", { value: chosen, selected: true }, `Snapshot ${chosen}`));
  list.addEventListener("change", () => sessionStorage.setItem("snapshot", list.value));
}

async function listSnapshots() {
  const { newest, kept } = await api.get("snapshots");
  const list = byId("snapshot");
  const chosen = list.value;
  const option = ({ snapshot, made_s }) =>
    h("option", { value: snapshot }, `Kept snapshot ${snapshot}, of ${new Date(made_s * 1000).toISOString().slice(0, 10)}`);
  // A choice that has lapsed stays chosen: the parties then refuse it, and nothing is read in its place.
  const lapsed = chosen && !kept.some((it) => `${it.snapshot}` === chosen) && list.selectedOptions[0];
  show(list, h("option", { value: "" }, `Newest snapshot (${newest})`), kept.map(option), lapsed || null);
  list.value = chosen;
}

async function start() {
  restoreSnapshot();
  const [network, pages] = [await api.get("network"), {}];
  const policy = network.minCell ? [`least cell ${network.minCell}`, network.study ? `study ${network.study}` : "self-service"] : ["no disclosure policy"];
  show(byId("who"), [network.researcher, plural(network.hospitals, "hospital"), ...policy].join(" · "));

  const app = {
    network,
    schema: survey(network),
    cohorts: () => app.network.views.filter((view) => view.isCohort),
    snapshot: () => (byId("snapshot").value ? Number(byId("snapshot").value) : null),
    open(id, ...content) {
      pages[id].load(...content);
      openTab(id);
    },
    /** Takes in the tables and snapshots that any client has saved since. If the network is down, the cost line says so. */
    async refresh() {
      listSnapshots().catch(() => {});
      const now = await api.get("network").catch(() => app.network);
      const hasChanged = JSON.stringify(now) !== JSON.stringify(app.network);
      app.network = now;
      if (hasChanged) for (const page of Object.values(pages)) page.update?.();
    },
  };
  Object.assign(pages, { cohort: cohortTab(app), atlas: atlasTab(app), study: studyTab(app), sql: sqlTab(app) });
  for (const [id, page] of Object.entries(pages)) show(byId(id), page.elements);

  const visit = (id) => {
    openTab(id);
    if (id === "history") showHistory(byId(id), app.open);
  };
  for (const tab of tabs) tab.addEventListener("click", () => visit(tab.getAttribute("aria-controls")));
  visit(sessionStorage.getItem("tab") ?? "cohort");

  addEventListener("focus", app.refresh);
  app.refresh();
}

start().catch((problem) => show(document.querySelector("main"), h("div.alone", {}, problemBox(problem))));
