// Enough of SQL's spelling to colour it and to complete words. The real parser is in the `trefoil` process.

import { h } from "./dom.js";

const KEYWORDS = `SELECT FROM WHERE GROUP BY ORDER HAVING LIMIT OFFSET WITH AS DISTINCT JOIN LEFT RIGHT FULL INNER CROSS ON
  USING AND OR NOT IN EXISTS BETWEEN LIKE IS NULL TRUE FALSE CASE WHEN THEN ELSE END UNION ALL INTERSECT EXCEPT OVER
  PARTITION FILTER WITHIN ROLLUP ASC DESC DATE INTERVAL YEAR MONTH DAY SET VALUES`.split(/\s+/);
const FUNCTIONS = `COUNT SUM AVG MIN MAX BOOL_OR BOOL_AND STDDEV VARIANCE PERCENTILE_CONT PERCENTILE_DISC ROW_NUMBER RANK
  LAG LEAD EXTRACT DATE_TRUNC CAST COALESCE NULLIF LEAST GREATEST ROUND ABS SUBSTRING`.split(/\s+/);

const TOKEN = /(?<comment>--.*|\/\*[^]*?(?:\*\/|$))|(?<string>'[^']*'?)|(?<number>\b\d[\d.]*)|(?<word>"[^"]*"?|\w+)|\s+|[^]/g;

function tokens(text) {
  return [...text.matchAll(TOKEN)].map((match) => {
    const upper = match[0].toUpperCase();
    const group = Object.keys(match.groups).find((name) => match.groups[name]) ?? "other";
    const kind = KEYWORDS.includes(upper) ? "keyword" : FUNCTIONS.includes(upper) ? "function" : group;
    return { kind, text: match[0], start: match.index, end: match.index + match[0].length };
  });
}

/** The text as coloured elements. The tokens that touch `span` are marked as wrong. */
export function highlight(text, span) {
  // An error at the very end, such as a missing word, marks the last token.
  const from = span && Math.min(span[0], text.trimEnd().length - 1);
  return tokens(text).map(({ kind, text, start, end }) => {
    const isWrong = span && end > from && start < Math.max(span[1], from + 1);
    return h(`span.${kind}${isWrong ? ".wrong" : ""}`, {}, text);
  });
}

/** The table that `name` stands for in the text: its own name, or an alias. */
function tableCalled(name, text, tables) {
  const words = tokens(text.toLowerCase()).filter((token) => token.kind === "word").map((token) => token.text);
  const isAliased = (table) => words.some((word, at) => word === table.sql && words[at + 1] === name);
  return tables.find((table) => table.sql === name) ?? tables.find(isAliased);
}

/** What could stand at the caret: `start` is where the word that it replaces begins. */
export function completions(text, caret, tables) {
  const before = text.slice(0, caret);
  const [, qualifier, typed] = before.match(/(?:(\w+)\.)?(\w*)$/);
  const start = caret - typed.length;
  if (["comment", "string", "number"].includes(tokens(before).at(-1)?.kind)) return { start, options: [] };

  const columnsOf = (table) => table.columns.map((column) => ({ text: column.sql, note: column.type }));
  const tableNames = tables.map((table) => ({ text: table.sql, note: "table" }));
  const named = tables.filter((table) => text.toLowerCase().includes(table.sql));
  const owner = qualifier && tableCalled(qualifier.toLowerCase(), text, tables);
  const columns = (owner ? [owner] : named.length ? named : tables).flatMap(columnsOf);
  const words = [...KEYWORDS.map((text) => ({ text, note: "" })), ...FUNCTIONS.map((text) => ({ text, note: "function" }))];
  const wantsTable = /\b(from|join)\s+$/i.test(before.slice(0, start));
  const all = qualifier ? columns : wantsTable ? tableNames : [...columns, ...tableNames, ...words];

  const fitting = all.filter((option) => option.text.toLowerCase().startsWith(typed.toLowerCase()));
  const isWhole = fitting.some((option) => option.text.toLowerCase() === typed.toLowerCase());
  const distinct = [...new Map(fitting.map((option) => [option.text, option])).values()];
  return { start, options: isWhole ? [] : distinct.slice(0, 10) };
}
