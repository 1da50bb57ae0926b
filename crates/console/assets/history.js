// The queries that were run from this page, newest first.

import * as api from "./api.js";
import { button, card, h, problemBox, show } from "./dom.js";
import { duration, shorten } from "./format.js";
import { highlight } from "./sql.js";

function entryBox({ time_s, sql, cohort, seconds, snapshot, problem }, open) {
  const ending = problem ? h("span.tag.warning", { title: problem }, shorten(problem, 70)) : h("span.tag.good", {}, snapshot === null ? "done" : `snapshot ${snapshot}`);
  const when = new Date(time_s * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  const tools = [cohort && button("Open the cohort", () => open("cohort", cohort)), button("Open the SQL", () => open("sql", sql))];
  const head = h("div.line", {}, h("b", {}, when), h("span.words", {}, duration(seconds)), ending, h("span.tools", {}, tools));
  return h("article", {}, head, h("pre.code", {}, highlight(shorten(sql, 2000))));
}

/** `open(tab, content)` takes an entry to the tab that can run it again. */
export async function showHistory(panel, open) {
  const complain = (problem) => show(panel, h("div.work", {}, problemBox(problem)));
  const clear = () => confirm("Forget all these queries?") && api.remove("history").then(() => showHistory(panel, open), complain);
  try {
    const entries = await api.get("history");
    const tools = [h("small", {}, "Queries are kept on this machine. Answers are not."), entries.length > 0 && button("Clear", clear)];
    const list = entries.length > 0 ? entries.map((entry) => entryBox(entry, open)) : h("p.hint", {}, "Nothing has been run yet.");
    show(panel, h("div.work", {}, card("History", tools, list)));
  } catch (problem) {
    complain(problem);
  }
}
