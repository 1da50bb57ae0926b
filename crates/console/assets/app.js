// Puts the three tabs together.

import * as api from "./api.js";
import { cohortTab } from "./cohort.js";
import { h, problemBox, show } from "./dom.js";
import { createEditor } from "./editor.js";
import { plural } from "./format.js";
import { showHistory } from "./history.js";
import { answerCards } from "./results.js";
import { createRunner } from "./runner.js";
import { schemaBrowser } from "./schema.js";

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

function sqlTab(network, snapshot) {
  const runner = createRunner({ snapshot, cards: answerCards, mark: (span) => editor.mark(span) });
  const relations = [...network.tables, ...network.views];
  const editor = createEditor(relations, runner.run, (sql) => {
    sessionStorage.setItem("sql", sql);
    runner.prepare(sql.trim() ? { sql } : null);
  });
  editor.set(sessionStorage.getItem("sql") ?? firstQuery(network));
  const work = h("div.work", {}, h("section.card.flush", {}, editor.element, runner.bar), runner.output);
  return { elements: [schemaBrowser(relations, editor.insert), work], load: editor.set };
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
  const network = await api.get("network");
  const policy = network.minCell ? `least cell ${network.minCell}` : "no disclosure policy";
  show(byId("who"), [network.researcher, plural(network.hospitals, "hospital"), policy].join(" · "));

  const snapshot = () => (byId("snapshot").value ? Number(byId("snapshot").value) : null);
  const pages = { sql: sqlTab(network, snapshot) };
  const open = (id, content) => {
    pages[id].load(content);
    openTab(id);
  };
  pages.cohort = cohortTab(network, snapshot, (sql) => open("sql", sql));
  for (const [id, page] of Object.entries(pages)) show(byId(id), page.elements);

  const visit = (id) => {
    openTab(id);
    if (id === "history") showHistory(byId(id), open);
  };
  for (const tab of tabs) tab.addEventListener("click", () => visit(tab.getAttribute("aria-controls")));
  visit(sessionStorage.getItem("tab") ?? "cohort");

  // If the network is down, the cost line says so.
  const refresh = () => listSnapshots().catch(() => {});
  addEventListener("focus", refresh);
  refresh();
}

start().catch((problem) => show(document.querySelector("main"), h("div.alone", {}, problemBox(problem))));
